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

The first row is a floor. The barrier is already the exact delivery time of the first unsaved report, and that report depends on an order whose time and price only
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

## Memory on a sparse tape

A session keeps its orders since the venue's last checkpoint, and those came only with a new slice. With 20,000 messages in 4,000 s, `basket` sends 1.35 M orders
in two slices. The venue now also saves its state after 16,384 orders and reports, or later if the state is large. The venue decides, because both ends of an exchange
then need no new field. A worker takes 11 MiB for 400 s and for 4,000 s.

The memory limit counted the books that a backtest or a recovering worker builds. Tagging allocations would slow every `free`, so the process instead measures its
growth while it builds a slice, and the limit excludes that.
