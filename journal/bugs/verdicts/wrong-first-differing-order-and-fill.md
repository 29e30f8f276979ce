# The first differing order, fill or report was one that both paths had

**Found by.** The testers of the report and of its statements, both models.

**How it showed.** An `environment` verdict named a fill that both paths had, showed "nothing" for a path that had sent the same order or filled the same
shares, and blamed a report that both had received an hour earlier.

**Cause.** Events were paired by their position in a list. An extra fill was equal to a later one with the same price and quantity, so the difference surfaced
only at the end. All cancels had equal terms, because a cancel has no price. If the evidence was ambiguous, the earlier event was called extra. Reports were
only counted, so one split fill shifted all later ones.

**Fix.** `counterpart_finder.cpp` grades how surely two events correspond: the same terms at the same time, the same order, or only similar terms. Two fills are
equal only if neither has a better counterpart within a second. A side is left empty only if that is the one reading; otherwise both events are shown.
`one_sided_report.cpp` cancels equal reports of the two paths against each other, and the sentence names one that remains.

Comparing fills by order identifier alone was rejected: identifiers shift after the first extra order, so every later fill would differ.

**Cost.** Sessions whose fills differ only in time are read up to twice until their first differing fill. Each such pair looks at up to 256 later fills, so an
extra fill in a denser second can still be paired wrongly.

**Test.** The first four tests of `tests/integration/parity/test_trading_differences.py`. `test_statements.py` checks every sentence of a seeded run against its
exports.

**Follow-up.** The tester of the report's fixes, a model, found "nothing" for an order that the other path sent at another price, because a later order had that
price. Two orders of one kind within a second are now both shown, unless one has an exact counterpart.
