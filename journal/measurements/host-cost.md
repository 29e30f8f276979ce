# What hosts cost on small machines

**The questions for separate machines:** which part of the hosts' CPU time is the feed, and which the relay and the timers? What do sections by instrument, independent hosts and
preempting workers each gain the busiest session? Namespaces share cores and have no tunnel, so they show bytes but not those times.

## Each change

One cluster of 35 one-core VMs and a launcher with 4 cores, with 9 to 14% steal time and single machines at up to 44%. The runs are `bench/night.py --scale 0.02 --seed 7411 --no-kills --strategies 80 --engines 11
--tape-option=--live-orders=500000`, one each, in this order. Every verdict was correct. Each row adds to the one above.

| Build | Last verdict, s | `live` ends on half; 90% of the machines, s | Commit of the session with the most, ms | MB forwarded; sent | CPU seconds: publishers; live, `sim` and `replay` hosts; gateways |
|---|---|---|---|---|---|
| Before f260648 | 53.0 | 48.7; 48.9 | 4.6 | 1,091; 2,810 | 26.2; 48.2, 24.1, 10.9; 22.6 |
| [Sections, groups of 32 and segmented datagrams](../decisions/feed-by-instrument.md) | 48.3 | 45.3; 45.4 | 4.0 | 634; 2,322 | 12.3; 43.6, 20.0, 10.1; 21.6 |
| [Independent hosts](../decisions/independent-hosts.md), with gateways that copy whole partitions | 45.8 | 21.1; 30.1 | 3.4 | 836; 3,429 | 13.6; 38.6, 20.5, 12.1; 33.2 |
| Workers that preempt on up to 4 cores | 50.7 | 21.8; 40.9 | 2.8 | 813; 3,261 | 13.3; 39.9, 20.1, 13.0; 31.7 |
| The planner of f469ba8, which separates `live` and `sim` | 46.2 | 16.5; 31.2 | 2.8 | 1,171; 3,415 | 16.2; 46.6, 26.2, 13.7; 31.9 |

The last verdict follows the machine with the most steal time, so its differences mean little.

## Where the hosts' time goes

`perf` on 12 namespace machines with 28 strategies, at d6b37dc:

| Threads of all hosts | Share |
|---|---|
| The commit relay | 45% |
| Receiving, decoding and building books, and copying them to the `replay` host | 42% |
| The main loop: workers' wake-ups, limits and activity samples | 13% |

A third of the second row was the first touch of the rings' pages, which a full night does not repeat. The rest is from a run without orders on 24 namespace machines, per message and book:

| Work | Nanoseconds |
|---|---|
| Applying it to the book, with its event and the queue's links | 70 |
| Copying the live orders into each slice's image, about four for each message | 32 |
| Decoding | 17 |
| Thresholds; grouping by instrument | 10; 6 |

A `live` session's instruments are built by its host and by its gateway, and a `sim` session's by its host. With 13.3 copies of the tape, that is 4,300 CPU seconds a night, or 5% of 131 cores for 700 s.
Halving it would need an image that does not copy the unchanged orders, or fewer builders. Neither was built, because the busiest sessions wait for commits and not for books.

**The next questions for separate machines:** what do all changes together save against release 5b9f063? Does a machine that stops for 5 s stall sessions on other machines? Does a real 4 GB worker hold a strategy on all instruments?

## Against the release

Another cluster, of 31 one-core VMs, with 72 strategies and 10 engines and otherwise the same command. The runs are in this order. `main` is at 0f7763c, which also has the new commit path, planner and copies in gateways.

| Build | Last verdict, s | Commit of the `live`; `sim` session with the most, ms | MB forwarded; sent | CPU seconds: publishers; all hosts; gateways and engines |
|---|---|---|---|---|
| 5b9f063 | 42.8 | 3.74; 3.78 | 1,094; 2,751 | 28; 72; 34 |
| `main` | 34.6 | 2.21; 2.28 | 824; 2,653 | 14; 77; 28 |
| `main`, without workers that preempt | 29.5 | 2.27; 2.35 | 813; 2,456 | 13; 71; 27 |
| `main`, with one machine stopped for 5 s | 30.2 | 2.48; 2.46 | 772; 2,634 | 14; 72; 27 |
| `main`, without workers that preempt | 30.0 | 2.17; 2.40 | 806; 2,524 | 13; 71; 27 |
| `main` | 28.9 | 2.13; 2.51 | 782; 2,450 | 13; 69; 27 |

- **Preemption gains nothing that these runs can show,** as in [small-machines.md](small-machines.md). It was added in d6b37dc, and is removed again.
- **Only the publishers' CPU time is halved.** Sections saved 42% of the forwarded bytes, but `live` and `sim` of a strategy are now on different machines, which both receive its instruments. That leaves 27%. The hosts' time is unchanged.
- **The stopped machine stalled its own five `live` and `sim` sessions for 4 to 5.2 s.** The others' longest stalls were like those of the runs without a fault: about 1 s for the busiest sessions.
- **Baskets and late starters stall for 2 to 5 s without any fault,** against at most 1.8 s in the release. Outside the engines' window, a gateway restores each traded instrument from the journal, and a snapshot makes an engine restore its partition.
  Those reads of whole records are probably a quarter of the bytes sent: one such machine received 420 MB, for a feed of 136 MB.
- The sequencer took 10 to 13 s for 16 M messages, while all machines were starting. It waits for the slowest of the feed's groups, and then for the manifest, once per slice.

A real worker with one core and 3,987 MiB ran one strategy on all 2,000 instruments, with 2 M live orders and 32 M messages, beside nine small ones. It finished in 152 s, and `MemAvailable` never fell below 1,497 MiB.

## With full-size slices

A third such cluster had a launcher with 8 cores. The runs have `--scale 0.043 --seed 7511 --tape-option=--live-orders=2000000`, which gives slices of 524,288 messages. At 278b2eb, gateways copy a session's instruments from its login,
and the controller moves about 25 sessions.

| Build | Last verdict, s | The tape is journalled, s | The critical `live` session: commit + gateway, ms | MB forwarded; sent | CPU seconds: publishers; all hosts |
|---|---|---|---|---|---|
| 278b2eb | 90.8 | 10.7 | 2.56 + 0.84 | 1,805; 5,524 | 28; 165 |
| 5b9f063 | 92.9 | | 3.33 + 0.03 | 2,169; 5,507 | 38; 143 |
| 278b2eb, with one slice per commit of the sequencer | 89.9 | 11.4 | 2.09 + 1.07 | 1,674; 4,850 | 22; 157 |
| 278b2eb | 90.1 | 13.1 | 2.47 + 0.88 | 1,690; 5,102 | 21; 160 |

- **The gateway took back what the commit had gained.** Over 54,000 match requests left their machine. The likely cause is that a moved session shared its new machine's gateway, whose copy follows other sessions far ahead.
- The sequencer journals about 3 M messages a second, or a night in 270 s. Batches of slices gain nothing here; they do for [a copied feed](../decisions/earlier-feed.md).
- Baskets no longer have the longest stalls.

A fourth cluster ran the same command once with each build. At ef1c110, a moved session has its own gateway (0935e57), and distant sessions of one gateway have their own copies (02de8ca).

| Build | Last verdict, s | The critical `live` session: commit + gateway, ms | Remote match requests | MB forwarded; sent | CPU seconds: publishers; all hosts |
|---|---|---|---|---|---|
| ef1c110 | 58.9 | 2.24 + 0.04 | 9,697 | 1,873; 5,820 | 28; 156 |
| 5b9f063 | 122.5 | 5.00 + 0.02 | 232,910 | 2,175; 5,518 | 40; 153 |

## What stands in the way of half the bytes and half the CPU time

| Cost | Cause |
|---|---|
| Forwarded bytes fell by only 14 to 27% | A strategy's `live` and `sim` are on different machines. Each of the 37 moved sessions also reads its feed again from the start |
| Leaders missed 309 slices, which were then read as whole records from the journal | Not isolated. The timeout of 0.5 s probably expires while all machines are saturated at the start |
| The hosts' CPU time is unchanged | The relay is nearly half of it. Separate machines and moves also build more books |
| Total bytes are unchanged | The feed that publishers forward is only a third of them |
