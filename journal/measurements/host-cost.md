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

The last verdict follows the machine with the most steal time, so its differences mean little. Preemption stays, although one run does not prove its gain: without it, a worker that wakes waits for up to 3 ms of a bulk thread.

## Where the hosts' time goes

`perf` on 12 namespace machines with 28 strategies, at d6b37dc:

| Threads of all hosts | Share |
|---|---|
| The commit relay | 45% |
| Receiving, decoding and building books, and copying them to the `replay` host | 42% |
| The main loop: workers' wake-ups, limits and activity samples | 13% |

A third of the second row was the first touch of the rings' pages, which a full night does not repeat. Of the rest, per message and book:

| Work | Nanoseconds, on a quiet core |
|---|---|
| Applying it to the book, with its event and the queue's links | 70 |
| Copying the live orders into each slice's image, about four for each message | 32 |
| Decoding | 17 |
| Thresholds; grouping by instrument | 10; 6 |

A `live` session's instruments are built by its host and by its gateway, and a `sim` session's by its host. With 13.3 copies of the tape, that is 4,300 CPU seconds a night, or 5% of 131 cores for 700 s.
Halving it would need an image that does not copy the unchanged orders, or fewer builders. Neither was built, because the busiest sessions wait for commits and not for books.
