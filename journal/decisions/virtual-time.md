# Virtual time over real sockets

## Problem

Two `live` runs must give the same bytes, and a 6.5-hour day must take minutes. Yet `live` has to exercise real TCP, real
lossy UDP and real flushes, or it proves nothing about the adapters.

## Options

| Option | Cost on a full day | Result |
|---|---|---|
| Real arrival times decide the order | 23,400 s, and no two runs are equal | Kept as `clock = "wall"`, where the stamps are journalled |
| Cluster-wide lockstep at the 50 us minimum delay | 468 M windows x 0.35 ms per commit = 45 h (arithmetic, not built) | Rejected |
| Seeded delivery times; each session advances alone by promises | The busiest session's dependent steps x their latency | Chosen |

## Decisions inside the chosen design

- **Integer log-uniform delays.** `exp` and `log` differ between C libraries. The sampler builds 257 quantiles by repeated
  integer geometric means and interpolates between them, so every machine draws the same nanosecond.
- **Delays of at least 1 ns.** With 0, a report sorts before the timer that caused its order. An earlier model failed in
  30 of 30 seeds that way.
- **The frontier is an input count, not a key.** The first plan stored the barrier's key in each commit. A count says the
  same with one small integer, and needs no tie rules in readers: they merge until they have delivered that many inputs.
  Without any frontier, `replay` would run past a place where a later commit inserts a report.
- **One 64-bit tape key.** Timestamp and ordinal fit in one word that travels in each ITCH message. The first plan merged
  all partitions at the host, a serial stage of 800 M messages. With the key, partitions are normalized in parallel, and
  each worker merges only its own instruments with a loser tree.
- **The end of the day is a report.** Timers stop and submissions fail when system event `E` is delivered, so the end is
  an ordinary input with the same index on all paths. Without a defined end, periodic timers never terminate.
- **Lookahead is capped at 1 s.** A recorded wall-clock environment can put the next report hours ahead. Exact lookahead
  would then hold all slices in between in memory. A smaller barrier is always safe.
- **Wall-clock stamps name a feed time, not a count.** "At time T the host had every message before F" needs no counting
  of the strategy's events, and timers need no stamps of their own: a timer fires at the first stamp at or after its deadline.

## The window

A first guess let each session's last promise hold the window. An observer then deadlocks: it needs feed beyond the window
before it can promise again. Sizing the window by the maximum delays wastes memory, because 60 ms is 120,000 messages in a
burst and 2,000 at noon. The rule that was built is simpler: the slowest consumer always gets the slice that it asks for.
Granting every consumer's request was rejected, because one fast host could then pull the engines through the whole day.
`test_delays_longer_than_the_window_do_not_deadlock` covers it.
