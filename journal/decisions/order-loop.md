# The order loop

## Problem

A strategy may not see an input until no earlier report can exist, and may not see a report until it is saved. Each such
wait is a dependent step. The busiest strategy's steps are serial, so their number times their latency bounds the night.

## Lookahead

| Option | Round trips per order at 10, 100 and 1,000 orders/s (a model) |
|---|---|
| The minimum delay, 50 us | 1.0, 1.0, 0.95 |
| Exact: the next drawn delays, and engines that read ahead for the next fill | 0.96, 0.67, 0.07 |

Exact lookahead was built. On 4% of the reference night the busiest quoter sent 45,854 order messages in 13,226 steps, and
all 300 strategies sent 2.70 M in 0.44 M.

## Who saves the venue's state

| Option | Commits per step | Recovery |
|---|---|---|
| The gateway commits, replies, and then the worker commits | 2 in series | Gateway, engine and worker each need their own procedure, and fencing |
| The two commits overlap | 2 in parallel | The same, and the worker resends the gateway's lost tail |
| Only the worker commits. The gateway hands it a checkpoint once per slice | 1 | One procedure for every failure: log in, restore, resend |

The third was built first. b659c4e added the commits of the other two, without their recovery, and ab0a9a2 removed them.

| At 1.5% of the night, three seeds | Seconds | The busiest quoter's commit + exchange, us |
|---|---|---|
| The gateway commits before its reply | 11.0, 10.7, 12.6 | 2,044, 2,040, 2,403 |
| The commits overlap | 8.7, 8.4, 8.8 | 1,494, 1,473, 1,549 |
| Only the worker commits | 8.7, 7.7, 9.5 | 1,488, 1,336, 1,650 |

The first is 35% slower. The guess that the second would overload the replicas was wrong: it is as fast as the third, which stays for its
single recovery procedure.

Outside clients journal nothing themselves, so their
gateway does commit before it replies (`outside-clients.md`).

Engines keep no session state either. The gateway sends the overlay with each request, so an engine crash needs only a resend.
The price is a request that grows with the session's open orders in that instrument.

Without a gateway journal, nothing records what the venue received. Each reply therefore carries a digest of the orders as
the gateway parsed them and of the reports as it made them. The worker halts on a mismatch, before delivery.

## Wrong guesses

- **Deduplicating resent messages by token.** A late cancel has no reply and no token of its own. Restoring a checkpoint and
  resending everything after it removes the need for any deduplication.
- **Journalling each promise.** Recovery can promise the time of the last arrival or report, which is never later than the
  lost promise, and learn `next_report_time` again. The hot record holds only orders, reports and a frontier.
- **A fast path that looks only at times.** In a replay, timer commands arrive before the input that issued them. A run of
  feed events skipped them, and timers fired late. The second seed of the session simulation found it.
- **Assuming steps follow orders.** Each passive fill is a step, even if the strategy does not react. The first version of
  the reference night left 6,000 orders resting and needed 0.75 M steps for 1.07 M order messages.

## Forecasts

A third or more of all steps only fetched and saved a passive fill, with no order to send. The venue can tell those fills
in advance, on the condition that no order comes first.

| Option | Cost |
|---|---|
| Send future reports as real ones, and retract them | The gateway rolls back, and every reader of a stream must understand retractions |
| The gateway runs further exchanges on a copy of the session | More round trips to the engines, in series, on every step |
| **Each match result also holds its instrument's next reports** | A copy of one overlay. No state changes, and the real report still follows, so the worker checks the forecast against it |

The worker saves the merged forecast in the record that it commits anyway. When it reaches a forecast report without having
sent an order, that report is final and already on two disks. A forecast covers twice the session's mean time between orders.

At 4% of the night, on three seeds, the steps per path fell from 448,000, 482,000 and 414,000 to 248,000, 285,000 and 246,000. The busiest
quoter's fell from 13,260 to 11,880, of which 11,000 are its timer's. The journal grew by 8%. The elapsed time was measured only
together with the core layout.

The first checkers counted every committed forecast as saved, even one that an order had voided. A review found that, and they now
compare each delivered report with what was committed before it ([promise-check.md](../measurements/promise-check.md)).
