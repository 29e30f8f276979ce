# The number and the cost of a worker's steps

## Problem

A night has 78 M dependent steps, and its duration is the busiest session's steps times their latency. Each step starts with cold caches, because
dozens of workers take turns on a core. `adapters_steps` reproduces that with 60 quoters whose commit only yields the core. A step of 60 events and about two
reports took 13 to 20 us there, depending on the machine's load. Its profile is flat.

## Why sessions commit

Commits of `sim` in 0.5% of a night, at b683cac:

| Cause | All | Quoters |
|---|---|---|
| The reports of new orders | 86% | 93% |
| A fill beyond the forecast | 5% | 7% |
| A one-shot timer | 7% | 0 |
| A venue checkpoint; the first step | 1% | Under 1% |

The first row seemed a floor; [shared-commits.md](shared-commits.md) later removed a tenth of it. The barrier is already the exact delivery time of the first unsaved report, and that report depends on an order whose time and price only
the strategy knows. Saving it earlier means running the strategy ahead, which is a [predictor](predicted-orders.md).

| Idea | Decision |
|---|---|
| Deliver feed events while the commit is in flight | Not built. All events between two commits take 2 to 7 us, and a commit at least 300 |
| Commit a checkpoint with the next step | Not built. It is 0.3% of the busiest session's commits, and would hold the slice longer |
| Guess the next timer from the last interval | Not built. It would fit one bundled strategy, and the busiest sessions have no such timers |
| **Longer forecasts** | Below |

| Forecast, in mean order intervals | Reports saved | Steps | Bytes per step | us per step |
|---|---|---|---|---|
| 2, as before | All | 110,959 | 153 | 13.8 |
| 4 | All | 105,838 | 190 | 15.3 |
| 16 | All | 102,845 | 298 | 17.0 |
| 4 | 1 | 107,024 | 157 | 15.3 |
| 8 | 1 | 104,800 | 168 | 16.4 |
| **4** | **A little more than the session recently used** | **106,671** | **163** | |

A quoter answers most first fills with an order, which voids the rest. The chosen row has 3.9% fewer steps for 2% more bytes. Longer forecasts would
add more matching, on three processes, than their saved steps cost.

## The cost of a step

Pairs of programs ran at the same time on one core.

| Change | Gain alone |
|---|---|
| Ranks and one delivery loop ([event-delivery.md](event-delivery.md)) | 17.0, 16.3, 15.8 to 15.4, 14.8, 14.5 us |
| The program's code in huge pages | 6 to 17%, with a private copy of the code that changed its page size between runs |
| Prefetching the next events after a commit | 2% |
| Those two as built, with `MADV_COLLAPSE` on the file | 19.2, 18.8, 17.6 to 17.8, 17.4, 16.5 us |
| Drawing 16 delays at once | None measurable, although the table lookups had 2% of the samples. It came with an integer square root, which had taken 0.25 s in all workers' starts |
| The heap in huge pages | None, for 2 MiB per worker. Not kept |
| Encoding a record in the mailbox | Not built. Appending to the record has about 0.5% of the samples |

The kernel keeps TLB entries for only a few processes per core, and in a virtual machine each page walk is two-dimensional. Huge pages for the code need a kernel and a file system that
can collapse file pages; elsewhere the call fails and changes nothing. The alignment adds 8 MB of zeros to the program, and takes 9 of the 28 random bits from its address.

## The step in a night

At 704fc3c, `bench/night.py --scale 0.03 --seed 11 --no-kills` took 15.8 s and 224 CPU seconds on 32 quiet cores of an AMD EPYC VM without AVX-512. It has 1.16 M steps and 378 M events per path.
These VMs have no hardware counters, so times are from `perf record` on the CPU clock, which adds 13%, and counts are from Callgrind on one quoter of `adapters_steps` whose commit evicts the cache.

| us per step, with its 327 events | `sim` worker | `live` worker | Gateway | Two replays and two audits |
|---|---|---|---|---|
| Feed: merge, loop, digest, and the strategy's `on_book_update` | 11 | 11 | | 22 |
| Other user code | 25 | 30 | 13, of which 2 build books | 15 |
| Kernel | 9, for one futex wait | 27, with one TCP send and receive | 17 | 8 |

| The roofline of a `sim` step | Count | Least time at 3 GHz |
|---|---|---|
| Events | 327, of 120 instructions and one cache line each | 4.4 us at 3 instructions per cycle |
| Other instructions | About 14,000, in 200 functions, of which the largest has 7% | 1.6 us |
| Their code | 880 cache lines, which exceed the first-level cache | 4 us, at 14 cycles each |
| Private data; the book index | About 250 lines; 70 lines, each found through the previous one | 1 us; 3 to 7 us |
| Two context switches | | 3 us |
| **Sum; measured** | | **17 to 21 us; 39 us** |

So a step is within about twice its limit, and no kind of work in it is large. 5,000 CPU seconds would need every role at two thirds of its time.

| Idea | Result |
|---|---|
| **Forecast for 8 mean order intervals instead of 4** | The busiest session has 17,366 commits instead of 17,994, and all have 1.9% fewer. Two runs took 13.2 and 13.4 s against 13.0 and 13.5, with equal CPU time. `adapters_steps` has 104,411 steps instead of 106,671. It has 103,954 with 16 intervals, and 102,783 with any length |
| **Digest a run after its callbacks** | See [event-delivery.md](event-delivery.md#a-separate-digest-loop) |
| **Stage only a record's new bytes** | Staging took 4.1 of the 91 sampled seconds in the `sim` and `live` workers of a predicted night. It now takes under 1 of 41, on another machine |
| Prefetch the session's stack and all its small heap blocks after each commit, 770 lines | A `sim` turn took 53,700 cycles instead of 50,200, and a `live` turn 73,500 instead of 69,100. The variants alternated every 26 ms within one run |
| Only the heap blocks; only one line of each page | 51,800; 51,000 |
| Non-temporal prefetches of events, so that they evict less state | 50,400 |
| Profile-guided optimization, trained on `adapters_steps` | 21.6, 42.0 and 38.7 us against 21.9, 41.7 and 39.0, at the same time on one core. It was not tried in a night, and would double the build |
| Heaps in huge pages, again | 15.6 s against 15.8, and 1 CPU second less |
| No local venue on `live`, so that a step matches once and then commits | `live` workers took 3 CPU seconds less, gateways 5 more, and the night 17.8 s |
| 4, 3 or 2 gateway threads instead of 6 | With 3, gateways took 2 to 4 CPU seconds less, and the night 13.0 and 13.9 s against 13.0 and 13.5. 4 changed nothing. With 2, an exchange waited 237 us and the night took 18.5 s against 16.0 |
| 3 gateway threads that poll | 16.6 s against 15.2, and 10 CPU seconds more |

**Wrong guesses.** That private data is what a turn misses: prefetching a line cost 4 cycles, so the lines were in the second-level cache already. That a context switch flushes the branch predictor:
1,000 taken branches cost 2,700 cycles after a switch and 2,600 without one. That the busiest session has commits that need not be steps: in `adapters_steps`, a forecast of any length would save only 1.6% more. The others save the reports of new orders.

**The other shapes** took, at 704fc3c and under `perf`: `news` 25.7 s with 27,202 steps of its busiest session, `baskets` 9.3 s, and `all_instruments` 18.6 s. `fast_timers` took 9.3 s at a third of that size.
In each, a commit or its steps set the pace, as in the reference night. `news` is longer because it has half as many steps again; its turn costs 6 to 13% more. A periodic timer's event costs about 40 ns.
In `baskets`, the busiest session waits 157 us for its gateway instead of 37, behind the bursts of others. [step-profile.md](../measurements/step-profile.md#bursts-at-the-gateway) has a partial fix.

**Not built.** A `live` step could omit its gateway's wake-up, 3% of the night, only if a gateway thread were never idle. Engines still index books that gateways copy, which is 2%.

## Memory on a sparse tape

A session keeps its orders since the venue's last checkpoint, and those came only with a new slice. With 20,000 messages in 4,000 s, `basket` sends 1.35 M orders
in two slices. The venue now also saves its state after 16,384 orders and reports, or later if the state is large. The venue decides, because both ends of an exchange
then need no new field. A worker takes 11 MiB for 400 s and for 4,000 s.

The memory limit counted the books that a backtest or a recovering worker builds. Tagging allocations would slow every `free`, so the process instead measures its
growth while it builds a slice, and the limit excludes that.
