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

The third was built first, and the other two were not built for strategies. A commit takes about 1.2 ms under the night's
load and an exchange 0.5 ms, so the first option would lengthen a step by 70%, and the second would add half again to the
load on the replicas, which are the bottleneck. Those are estimates. Outside clients journal nothing themselves, so their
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

## Not tried

The venue could return every future report that holds if no further order comes, and the worker could retract the unused
ones. That removes the steps of fills without a reaction, at the price of rolling back the gateway's state.
