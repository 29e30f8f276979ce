# Tape generator

## Problem

Benchmarks need a new 800 M-message day for each seed, and tests need days of a few hundred messages. The count must
be exact, the bytes must not depend on the thread count, and strategies must be able to trade against the books. At
the measured 340 ns per message, one thread would need 270 s for a full day, against a 400 s target for the whole run.

## Parallelism

| Option | Assessment |
|---|---|
| One event queue for the market | Serial. Not built |
| Each instrument runs on its own clock, then a merge by timestamp | The total is random, bursts need coordination, and the merge costs about 11 heap comparisons per message. Not built |
| Independent time ranges | No order outlives its range, so there are no deep books. Not built |
| **Schedule first, then one message per slot** | Chosen |

The schedule fixes each message's instrument, time and action without reading a book, so segments of 16,384 messages
are scheduled in parallel. Each instrument then answers each of its slots with exactly one message. The merge replays
the recorded shard order and compares nothing. Order references and match numbers derive from the message index.

The cost is that an event of several messages must fit the slots it is given. A sweep has a scheduled length instead of
a size, and a halt adds exactly four crossing orders so that four executions uncross the book. One instrument is still
serial, so a high `--top-share` limits the speedup.

The generator uses only arithmetic and `sqrt`, because `pow`, `exp` and `log` differ between C libraries. The weight
(rank + 1)^-0.75 / (1 + (rank / 3000)^2) needs nothing else. It puts 2.3, 11.4, 32.1, 56.2, 69.4 and 82.8% of the
messages in the top 1, 10, 100, 500, 1,000 and 2,000 of 12,102 symbols; 2025-12-08 had 2.2, 10, 31, 56, 70 and 83%.

## Lifetimes and prices

A real day has a median lifetime below 1 s, while 2 M live orders imply a mean of about 2 minutes. Drawing an expiry
for each order conflicts with scheduled slots, since an instrument may have no slot when an order expires. Instead there
are three pools with controlled populations (fleeting, near and deep), and a cancel takes a random member in O(1).

| Lifetime | p10 | p25 | p50 | p75 | p90 | p99 |
|---|---|---|---|---|---|---|
| Generated, 8 M messages | 1.1 ms | 87 ms | 0.68 s | 2.2 s | 5.7 s | 66 s |
| AAPL, SPY and TSLA on 2019-12-30, 12:00 to 12:20 | 0.45 ms | 27 ms | 0.66 s | 2.9 s | 9.7 s | 130 s |

Prices follow a latent quote, and each step leaves a level to be cancelled or executed. With a fixed step rate, those
messages would dominate a deep book's flow. So each removed order delays the next step by 12 messages. Executions are
2.2% of the messages by default and 2.0% with 390,000 live orders, 90% of the flow being in one instrument. That
instrument then moves by only 7 cents in 58 s.

Spreads are tighter than in the real excerpt: one cent after 84% of messages against 39%. The excerpt's three symbols
cost more than any generated one starts at, so this was not tuned.

## What failed

- Only the deep pool had an accelerated start, on the guess that the near pool is always small. With `--top-share 0.8`,
  a target of 20,000 live orders peaked at 17,977. Both pools now have it.
- The opening auction first covered symbols that are listed during the day. With 2,000 instruments this appears only
  from 16 M messages; the statistics test uses 40 instruments to reach the case.
- A first run took 350 ns per message, where 150 ns was the estimate. The profile is flat: scheduling 21%, finding stale
  orders 12%, copying 10%, level search 9%. It was left alone because it is parallel and outside the timed run. The cost
  is unchanged at 80 M messages (27.5 s of CPU, 85 MB on 2 threads).
