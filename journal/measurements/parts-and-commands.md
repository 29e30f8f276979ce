# The parts and the commands against release 5b9f063

The question: has any figure of `docs/performance.md`, or of [the page before it](performance-25c739a.md), become worse since the release? The nights have their own entries, and the wall clock [has one](../decisions/wall-clock.md#the-hops-of-a-tick).

Unless a row says otherwise, the builds alternated three times on two otherwise idle VMs with 8 AMD EPYC cores, and the new one is efcfd5d1. A cell is the median and the range.
One VM's speed drifted by up to 1.5x within a minute, which made several equal parts look 30% slower. *Side by side* means that both builds ran at the same time on one core, where equal code differs by 3%.

## Regressions

| Figure | 5b9f063 | Found | Now | Cause, and the fix or what it bought |
|---|---|---|---|---|
| `run` of 10,000 messages on 32 shared cores, s | 0.18 | 0.49 | 0.22, beside 0.25 at a higher load | A replica stops when its peers have reported equal logs, and an unsealed stream was reported every 400 ms. It now reports at once when it is told to stop (1a94ef79) |
| Stall after the second and third kill of a host, ms | 490 to 630 | 510 to 800 | 380 to 580 | The host searched the end of every session's stream, with about 20 round trips each: 80 to 230 ms for 75 sessions, and once 1.6 s. It now stops at the first that has not passed its first slice (ecf0deaa) |
| Events of one book with 50,000 orders, side by side, ns | 58 to 61 | 94 to 95 | 65 to 68 | A batch with more messages than orders loaded no order ahead, even if the book exceeded the cache (6b8f3aa1). The rest is the price of the [table of recent orders](../decisions/feed-cost.md), which saves 8 to 20% on a night's books |
| The same for 20 books of 10,000 | 48 | 58 to 61 | 54 to 55 | Likewise. For 2,000 skewed books the change does nothing: 77 against 76 |
| `backtest` of one instrument on one core, s | 3.76 (3.65-3.83) | | **4.07 (4.03-4.09)** | That rest |
| `tape info` of 20 M messages, user CPU s, median of six | 0.14 | 0.16 | 0.135 | The [check of timestamps](../bugs/tape/timestamps-went-back.md) did its arithmetic for every message (4c34a0d2) |
| Encoding the feed, ns | 47 (41-48) | 57 (53-66) | The same | [6.5 bytes per message instead of 8.3](../decisions/packed-feed.md) |
| Stall after the kill of a gateway, ms | 24 to 32 | 37 to 75 | **The same** | Without the scheduler it is 27 to 30, so it is the price of the reserved cores. The target is 3 s |
| `journal_commit`, row `pipelined`, records/s | 240,000 (235,000-242,000) | 200,000 (195,000-208,000) | **The same** | **Not found.** Two pairs on another machine differed by 5 and 10%. The row sends each record by itself from 30 writers, and its profile is the kernel's TCP in both builds. Sessions commit through relays instead |

**Wrong guesses.** That the host's stall came from the scheduler: it was the same without. That `adapters_delivery` on 2,000 instruments had regressed from 32 to 44 ns, and needed a prefetch distance of 32:
side by side both builds take 26 to 30 ns, and the distance made no difference in three alternating runs.

## Commands

`bench/commands.py --program OTHER`, seeds 9201 and 9204. The night has 32 M messages, and its files are in the page cache. The backtests have 20 M messages, and are of ecf0deaa.

| Command | 5b9f063, s | Now, s | CPU seconds | Largest process, MiB |
|---|---|---|---|---|
| `backtest` of 10,000 messages: C++ | 0.053 (0.051-0.057) | 0.033 (0.029-0.036) | 0.05; 0.03 | 27; 29 |
| Python | 0.147 (0.135-0.169) | 0.144 (0.115-0.150) | 0.14; 0.13 | 28; 29 |
| `run` of 10,000 messages: C++ | 0.223 (0.207-0.228) | 0.210 (0.200-0.227) | 0.30; 0.30 | 27; 29 |
| Python | 0.334 (0.332-0.362) | 0.309 (0.298-0.332) | 0.66; 0.52 | 28; 29 |
| `backtest` of one instrument, 8 cores | 3.46 (3.16-3.89) | 3.60 (3.59-3.81) | 4.1; 4.5 | 99; 102 |
| Quoting 1 of 2,000: one core | 1.91 (1.78-1.98) | 1.70 (1.65-1.75) | 1.9; 1.7 | 86; 87 |
| 8 cores | 0.85 (0.83-0.88) | 0.75 (0.69-0.83) | 2.3; 2.4 | 179; 214 |
| One core, `--feed-from` | | 0.169 (0.153-0.179) | 0.16 | 30 |
| Quoting all 2,000: one core | 8.67 (8.44-8.97) | 8.74 (7.44-9.05) | 8.7; 8.7 | 187; 194 |
| 8 cores | 6.58 (5.82-7.35) | 6.21 (6.08-6.75) | 10.2; 10.2 | 193; 197 |
| One core, `--feed-from` | | 9.49 (9.31-9.79) | 9.5 | 194 |
| `tape generate` | 1.92 (1.68-2.12) | 1.55 (1.50-3.37) | 9.3; 8.8 | 227; 228 |
| `tape info`, before its fix | 0.29 (0.28-0.30) | 0.38 (0.33-0.38) | 0.29; 0.37 | 20; 20 |
| `diff` of 300 strategies | 2.05 (1.98-2.11) | 1.05 (1.01-1.21) | 12.2; 7.6 | 286; 272 |
| `diff` of one, verdict `strategy` | 0.097 (0.089-0.104) | 0.055 (0.053-0.057) | 0.12; 0.07 | 42; 41 |
| Verdict `environment` | 0.74 (0.74-0.78) | 0.64 (0.60-0.73) | 0.83; 0.72 | 85; 87 |
| `replay` of `busiest` | 0.142 (0.133-0.164) | 0.150 (0.111-0.152) | 0.15; 0.16 | 26; 27 |
| `export` of the feed as `raw` | 0.73 (0.69-0.75) | 0.73 (0.69-0.74) | 4.0; 4.0 | 386; 402 |
| Of all reports as `jsonl` | 1.36 (1.33-1.40) | 1.06 (1.04-1.07) | 6.3; 4.8 | 314; 309 |
| Of the inputs of `busiest` as `csv` | 1.22 (1.12-1.26) | 0.27 (0.20-0.29) | 1.2; 0.9 | 27; 35 |
| `bundle` of `busiest` | 0.21 (0.20-0.22) | 0.16 (0.15-0.18) | 0.23; 0.16 | 29; 28 |
| `verify` | 8.35 (8.35-8.40) | 5.73 (5.36-5.74) | 50.6; 34.9 | 818; 750 |
| `status` | 0.009 | 0.008 | | 20; 20 |
| `portfolio` | | 1.25 (1.24-1.25) | 6.0 | 271 |
| `profile` | | 0.010 | | 20 |
| `import` of 7,949 messages; `bench/production_import.py --logins 3` | | 0.04 | 0.04 | 33 |
| 965,237 | | 1.84 (1.80-1.86) | 3.4 | 140 |
| 4,846,397 | | 10.4 (9.3-10.5) | 19.6 | 170 |

## Python's runs and data frames

These ran on 8 cores of a shared machine, with the starter's Python quoter.

| Call | Time | Memory |
|---|---|---|
| `run_backtest` on 10,000 messages, three runs | 0.14 to 0.19 s for one instrument, and 0.24 to 0.26 for ten | |
| On 20 M messages, one run | 5.0 s for the busiest instrument. With all 2,000 it was stopped after 95 s | |
| `read_stream` of 1,351; 7,984 reports | 0.02; 0.12 s | |

Converting 1,653,603 reports was the worst case found. The variants ran at the same time, and the export itself takes 1.1 s.

| Variant | CPU seconds | Peak memory, MiB |
|---|---|---|
| A dictionary for every row, as it was; two runs | 20.6, 17.3 | 4,834 |
| **Batches of 1 MiB** (82e3c61e), beside the second of those runs | 11.3 | 1,649 |
| `pandas.read_json` in chunks, from a file | 29.0 | 933 |
| `pandas.read_csv` of the CSV export, from a file | 3.3 | 811 |

The CSV export was rejected although it is the fastest. It changes a text that starts like a formula, replaces NUL, and writes an empty text as a null.

## Components

| Figure | 5b9f063 | Now | Side by side, two runs: 5b9f063; now |
|---|---|---|---|
| `book_building`, ns: validation of 50 books of 200 orders | 21 (21-25) | 20 (19-23) | 19, 25; 16, 21 |
| 2,000 of 200 | 41 (41-41) | 34 (32-37) | 38, 49; 30, 40 |
| 2,000 of 1,000 | 63 (58-68) | 46 (42-58) | 57, 62; 39, 43 |
| Events of 50 of 200 | 31 (30-32) | 31 (31-42) | 28, 35; 28, 35 |
| 2,000 of 200 | 51 (49-53) | 58 (53-64) | 46, 61; 53, 66 |
| With the index, 50 of 200 | 53 (52-57) | 54 (53-72) | 49, 63; 48, 62 |
| 2,000 of 200 | 78 (77-91) | 93 (83-97) | 78, 101; 81, 104 |
| `feed_stages`, ns: read and cut, before the fix of `tape info` | 28 (22-29) | 30 (27-30) | |
| Validation | 40 (34-40) | 27 (25-31) | |
| Decoding in key order | 33 (29-34) | 35 (35-40) | |
| `adapters_delivery`, ns per event: 4 instruments | 21 (17-28) | 19 (18-20) | 28, 24; 25, 20 |
| 2,000 | 32 (30-43) | 44 (29-47) | 30, 27; 29, 26 |
| `adapters_steps`, us per step. It now has 94,900 steps of 67 events instead of 106,671 of 60, so the totals are equal | 15 (13-18) | 21 (14-23) | 12.7, 15.0; 14.0, 16.7 |
| `venue_exchange` in process, ns: 1 instrument | 524 (485-633) | 669 (476-762) | 878, 501; 862, 499 |
| 500 | 1,488 (1,396-1,697) | 1,541 (1,435-2,036) | 3,092, 2,612; 2,824, 2,379 |
| `journal_commit`: p50 of `serial`, us | 475 (322-677) | 479 (366-562) | |
| p50 of `night` | 765 (529-853) | 608 (556-633) | |
| `batched`, M records/s | 2.3 (2.0-3.2) | 1.9 (1.9-2.6) | |
| `serve_latency.py --seconds 8`, ms: p50 | 1.09 (1.08-1.94) | 1.07 (1.07-1.32) | |
| p99 | 4.3 (4.3-8.6) | 5.7 (4.6-6.1) | |
| The maximum with a killed gateway | 137 (113-200) | 135 (99-149) | |
| `stalls.py --scale 0.005 --strategies 75 --engines 10`, ms: the longest for a replica | 26 | 18 | |
| An engine; a worker | 93; 61 | 31; 48 | |

The events of 2,000 books of 200 orders cost 8 to 15% more, which is the table of recent orders again. `context_methods.py` ran once for each build: an order's round trip takes 1.2 to 3.6 us in C++ and
2.5 to 7.5 us in Python, and the ranges of the builds overlap in nearly every cell.

## Not measured

`bench/node_scaling.py`, the night's other shapes and the comparison with itch-order-book. The figures of `journal_commit` on 32 cores have no successor; these VMs have 8.
