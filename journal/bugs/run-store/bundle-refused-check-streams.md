# `bundle` failed for a strategy whose environments differ

**Found by.** A developer, a model, while creating fixtures. No release has the bug.

**How it showed.** `lomond bundle` gave status 3 and "malformed record".

**Cause.** The new proof of a served session's end decoded the first record of every copied stream as a session header, also that of a check stream.

**Fix.** Only session streams get that proof.

**Test.** `test_bundle_has_the_checks_of_an_environment_verdict` in `tests/integration/parity/test_trading_differences.py`.
