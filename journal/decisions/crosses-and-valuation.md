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

## Version 3 of the matching and valuation rules

Six more small tapes gave wrong answers at 25c739a. The oracle had agreed with the matcher on all of them, because both followed the same manual, and the
generator wrote a cross's executions after the cross, where real tapes have them before it.

### State that is older than the slice

The queue of a cross needs the executions before it, and a half-cent price needs to know whether the instrument ever displayed one. Either may lie in an
earlier slice, and an engine may have restarted since.

| Option | Result |
|---|---|
| Scan back within the slice | Reports would depend on slice boundaries |
| Keep the executions in the session's overlay | Exact if they share the cross's timestamp. An order that arrives between them and the cross skips the queue, and a session's first order cannot know the tick |
| Accept half cents while the book holds such an order | No state, but the tick would come and go with one order |
| Add messages to the snapshots | Snapshots are inputs of late joiners and of outside clients |
| **Notes in the book, which only checkpoints store** | Chosen. The tick is tested where an add misses the level cache, and the executions in the branch for `C` |

### When trading resumes

Matching at the resuming message was the first guess. It is wrong for Nasdaq's order of messages, which is state `T`, the executions that uncross the book,
and then the cross: the order would take the book just before the cross in which it should fill. It therefore waits for a cross, an add or a trade,
for at most 1 s. That limit is a judgement; crossed books are reported to last up to 4 ms after `T`.

A resuming event has the opposite best price as its fill threshold, so the existing tree finds it and no index was added.

### Short sales

Nasdaq reprices a short sale to one tick above the bid. That needs OUCH's Priority Update for held orders, which neither the session streams nor the strategy API
have. The venue cancels the short shares instead. Strategies cannot mark short sales, so every overlay now tracks its position.

### Stale prices

The midpoint of any later wide quote was rejected: a book that thins to $10.01 by $15.00 would move a price of $10.00 to $12.50. A wide or one-sided quote
only bounds the price, and a trade sets it. A session's own fills do not, since it could then mark its own position.
