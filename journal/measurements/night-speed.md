# The speed of the reference night

All figures are from a virtual machine with 32 AMD EPYC cores and one virtio disk (0.17 ms per synchronous 4 KiB write), and
are single runs unless stated. Another tenant's load changed the same run from 25 s to 37 s, so only rows of one table compare.

## The baseline

The tag `baseline` is 71d1ed6. With the first strategy mix, 1% of the night took 26.8 s and 2% took 44.4 s, which extrapolates
to 2,200 s. Replicas and dependent steps dominated (`commit-relay.md`).

That mix was far above the required totals: 23 G feed events instead of 12 G, 3.7 M order messages from the busiest strategy,
and 0.6 fills per order message. It needed 38 M dependent steps per path. The mix was then sized to just above each required total,
which leaves 11 M steps. **That change is most of the difference from 2,200 s, and it is no gain of the system.** A night
whose strategies get more passive fills takes longer in proportion.

On one spec, alternately, 56cc7ec took 19.1, 14.0 and 13.5 s at 2% of the night, and `baseline` 25.9, 17.2 and 16.4 s: a gain of
1.2 to 1.35 times. The three full nights (621, 552 and 541 s) and the 1% night on 2 cores (98 s) ran at 56cc7ec. At `baseline` itself, 1% of
the first mix on 2 busy cores had reached 63% when it was stopped after 292 s.

## Rooflines at 56cc7ec

| Limit | Arithmetic | Seconds |
|---|---|---|
| Dependent commits | 331,000 steps of the busiest quoter x 0.43 ms for an idle quorum commit | 142 |
| The same at the latency under load | 331,000 x (1.16 ms commit + 0.49 ms exchange) | 546 |
| CPU, as used | 10,000 core-seconds / 32 | 310 |
| Disk | 3 x 13 GB of segments at 1.5 GB/s | 26 |
| Packets | 18 M per live host | small: the hosts' own profiles show wake-ups, not reception |

Memory bandwidth was not measured. Workers read 47 G events of 64 bytes, which is 5 GB/s over 600 s.

## Attempts, at 4% of the night

| Change | Seconds | Kept |
|---|---|---|
| The relay, with urgent sessions answered first | 28.8 | Yes |
| + short time slices for dependent threads, `SCHED_BATCH` for bulk work | 27.8 | Yes |
| + sending to the third replica only every 5 ms (30bf1b8) | 27.1 | No: within the noise, and it slows failover |
| + one relay thread instead of two | 26.6 | Yes |
| Row 2 with a window of 16 slices | 25.5 | No: at full size the slices would not fit in a 4 GB machine |
| Row 2 with the journal in memory, as a bound | 20.2 | No |

With slower requotes in the mix, pausing replays, Reno instead of BBR and a scalar merge:

| Change | Seconds | Kept |
|---|---|---|
| None, first and last run | 25.9, 24.3 | |
| 3 journal groups | 28.1 | No: their flushes queue on one device |
| A spinning idle-priority process on every core, so that none halts | 35.1 | No |
| 3 gateways instead of 8 | 24.3, with 5-10% less CPU | 4 is the default |
| A window of 24 slices | 24.2 | No |

Timing the replicas' flushes by the slowest session (fe42e87) gave 20.4, 20.3 and 19.6 s against 20.6, 19.7 and 19.8 s,
alternating, at 3% of the night. It was removed. The pausing replays, Reno and the scalar merge were measured only together, on a
disturbed machine; between the two tables, replay workers fell from 54 to 42 s of CPU.

## Wrong guesses

- **The disk binds.** With no disk at all, the slowest commits still took 1.1 ms. When a slice is published, 300 sessions wake
  together, and the relay, replica and gateway threads each spend 10-20 us per commit.
- **A wake-up costs 2 us.** The kernel functions that wake and switch to a halted virtual CPU were about a fifth of all CPU time
  and 40% of a gateway's. A live step has eight wake-ups.
- **One strategy is critical.** Several others have half to two thirds of its steps. Favouring it makes them the slowest.

## What limited it at 56cc7ec

The night ran at the loaded-latency roofline, and at 1.7 times the CPU roofline. Reaching 400 s needs fewer wake-ups per step or
fewer steps:

1. Conditional reports, which remove the steps of fills without a reaction (`order-loop.md`).
2. Gateways that match from shared-memory images when they share a machine with the engines, which removes two of four TCP hops.
3. One append message per relay batch, and a replica thread for bulk streams. A replica spends 12 us per commit.
4. A bucket merge for wide strategies. Delivery costs about 60 ns per event, a quarter of all CPU time.

## From 550 to 345 s

| Change | Gain | Details |
|---|---|---|
| Mailboxes, rounds and pacing | No time alone; a third less CPU time in the hosts | [commit-relay.md](../decisions/commit-relay.md) |
| Batched merge; faster books and codecs | 13 to 55% per event; 35% per message | [event-delivery.md](../decisions/event-delivery.md), [book-building.md](../decisions/book-building.md) |
| A reserved gateway, and engine threads on the gateways' cores | 14.2 to 11.3 s at 2% | [core-layout.md](../decisions/core-layout.md) |
| Forecasts | 43% fewer steps | [order-loop.md](../decisions/order-loop.md) |
| All of those, against ab618fd, alternately at 4% | 27.3, 29.4, 25.6 s to 18.4, 19.9, 17.8 s | One full night then took 444 s, with 177 s stolen |
| Brief polling | 15.6 to 14.2 s at 3% | [core-layout.md](../decisions/core-layout.md). Three full nights at 5cb39da took 381, 340 and 345 s |

The strategy mix did not change. Of the four ideas above, the second was rejected and the third gained nothing
([journal-latency.md](../decisions/journal-latency.md)).

Slice and window sizes, in single runs at 1.5% of the night. The defaults there, 131,072 messages and 6 slices, took 8.7 s as the
machine's first run.

| Setting | Seconds | Largest process, MiB |
|---|---|---|
| Slices of 65,536; 262,144; 1,048,576 messages | 8.5; 7.0; 7.0 | 161; 310; 760 |
| A window of 2; 16 slices | 8.6; 7.2 | 155; 399 |

A full night has slices of 524,288 messages, and a window of 16 would take a host near the limit of 3 GB.

What remains is the commit: 0.83 to 1.2 ms under load against 0.47 ms idle. The three replicas flush one device in turn, and a commit
waits for the rest of one flush and all of the next. A disk per replica should shorten it; that was not measured.

## Later nights

| Commit | Seeds | Seconds | Stolen core-seconds | Journal, GB |
|---|---|---|---|---|
| 5cb39da | 401-403 | 381, 340, 345 | 71, 19, 64 | 14.6, 14.6, 14.7 |
| a45ff9b, with huge pages and paced segment writes | 801-803 | 366, 360, 402 | 121, 147, 394 | 15.5, 15.5, 15.2 |
| a2e9127 | 811-813 | 361, 329, 314 | 26, 4, 1 | 15.7, 15.0, 14.8 |

The rows differ mostly by their hosts. Alternately at 4% of the night, ff1ff29 took 18.9, 15.9 and 16.0 s, and a45ff9b 15.4, 17.1 and
15.8 s, which shows no gain. [flush-timing.md](../decisions/flush-timing.md) has one more attempt on the commit.

## Reacting strategies

The mix of those nights is now `--shape baskets`. With quoters that follow the price, a2904a6 needed about 950 s. [lanes.md](../decisions/lanes.md) and
[overlapped-commit.md](../decisions/overlapped-commit.md) have the changes and the limit.

| Commit | Seeds | Seconds | Stolen core-seconds | CPU seconds | Busiest session's steps |
|---|---|---|---|---|---|
| 2910f79 | 2701-2703 | 620, 524, 507 | 82, 2, 2 | 16,940, 15,013, 14,558 | 607,086, 527,070, 549,815 |

A step took 0.86 to 0.96 ms, less than the 1.05 ms of the short runs, from which I had extrapolated 600 s. CPU seconds of the last night, with polling:
live workers 2,162, live host 2,130, replicas 1,985, replays and checks 1,803, sim host 1,646, sim workers 1,458, gateways 1,439, engines 1,216,
replay host 220 and sequencer 152.

Run alternately at 3% of the night, the gain over a2904a6 is only 1.3 to 1.4x, with about the same CPU time; a2904a6 has not run this mix at full size.
The basket mix at 1% became 6 to 17% slower. The likely cause is the 300 check processes that replace 200 simulations and make reconciliation
symmetric, but it was not isolated. Three other figures are worse than those published for a2904a6, on another VM and without an alternating
run: a backtest of 1 of 2,000 instruments (12.4 M messages/s against 16 to 19), `diff` of one `environment` verdict, which now reads a second book and both
timelines (0.20 s against 0.054), and the start of a full night's nodes (2.7 s against 0.7).
