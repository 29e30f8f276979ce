# Crosses, market hours and valuation

## Problem

Three small tapes gave wrong answers at a2904a6. A resting buy skipped a reopening cross below its limit and then filled at its limit.
An order filled in an operational halt. A book that emptied after the close turned a P&L of -$1 into +$1,999.

## Day orders and the crosses

Nasdaq sends system events `Q` and `M` first, and each instrument's cross afterwards. A day order must ignore continuous trading in
that gap and still take part in the cross.

| Option | Result |
|---|---|
| Start at `Q` and expire at `M` | Misses the closing cross, and a marketable order takes the book before the opening cross |
| Read ahead to see whether a cross comes | Exact, but the cross may be in a later slice, and reports must not depend on slice boundaries |
| Hold the order until its cross | An order never starts or expires on a tape without crosses |
| Hold it until its cross, or for 5 s | Chosen. It costs 5 s of delay on a tape without crosses |

The 5 s are an estimate: neither real excerpt that the tests use has a cross. The bundled strategies switched to system-hours orders,
so that they still trade before the open. For four of them on a generated day of 2 M messages, order messages went from 58,025 to
58,044 and fills stayed at 33,715.

## Events

Input digests hash each `MarketEvent`, and the old events had neither the cross type nor the fields of an operational halt. A
side table would have kept the bytes, but the new data would then have reached strategies outside the digest. The new fields are in
`order_reference` instead, with enough of the message to recover the old event. `FeedCursor` converts events back for version 1 of the
normalization rules, so images, hosts and caches have one form. The stored runs of all releases export and replay unchanged.

An operational halt arrives as a trading action with the combined state. Strategies that test `get_code() != 'T'` thus stop for it
without a change.

## Snapshots

A late joiner's snapshot is a series of inputs, and a feed delay can put a timer between two of them. Delivering them at one time would have
changed the delay rules. The context hides the books until the last one instead, and then makes the status calls.

## Valuation

"The last quote of market hours" is not enough: real books hold orders at $0.0001 and $199,999.99, so one side can be a stub before the close. Prices
therefore have ranked sources, and a narrow quote is within 10% or $0.05. That limit is a judgement and was not fitted to data. Wide quotes
have a rank of their own, because an illiquid instrument would otherwise have no price.
