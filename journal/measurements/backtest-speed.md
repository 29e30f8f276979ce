# The speed of a backtest's feed

## Problem

The targets on one core, from command to exit, are 10 M messages/s on one instrument and 5 M on 2,000. On one instrument, books
took 40% of the CPU time of a build shortly before ab618fd, the kernel 27% (mostly page faults), hashing 7% and copying 6%.

## Changes

CPU time on the loaded 2-core machine:

| Change | Gain alone |
|---|---|
| The second design of [book-building.md](../decisions/book-building.md) | 220 to 111 ns per message on one instrument |
| The allocator keeps freed memory, as in a cluster's nodes | The kernel's share fell from 27% to 16%; measured with the row above |
| XXH3 with AVX2, chosen at run time | 10 to 26 GB/s on cached data; no gain from memory |
| The cutter copies 48 bytes for any frame | Reading and cutting fell from 31 to 24 ns; measured with the row above |
| A slice ends when a chunk reaches 4 MiB | 1.7-2.2 s to 1.2 s for 6 M messages of one instrument |
| Writeback starts after each 8 MiB of journal | Not measured alone. The 32-core VM waited only 0.1 s for its disk before |

Chunks of 1 MiB took 0.95 s, but each slice copies the whole book into its image, and that book had only 15,000 orders. Even
4 MiB quadruples that copying, which is a loss for one instrument with millions of live orders.

## Result

20 M messages on one core of the idle 32-core VM, three alternating runs, in seconds. Both commits deliver events and match
orders with the same code.

| Quoting | ab618fd | 6254d13 | Messages/s |
|---|---|---|---|
| The only instrument | 6.42, 7.58, 6.93 | 3.76, 3.72, 3.59 | 2.9 M to 5.4 M |
| 1 of 2,000 | 1.42, 1.59, 1.65 | 1.28, 1.19, 1.30 | 12.6 M to 15.7 M |

On one instrument the multi-version book still takes 47% of the time, which is nearly the whole budget of 100 ns. Cutting the
feed, journalling it and reading it back take 35%: a message is hashed six times and copied ten times. Quoting all 2,000
instruments spends 17% on cutting and books, and most of the rest on the strategy's events, orders and journal.

Not built: running the sequencer inside the strategy's process would save the reading back, an estimated 20 to 30 ns. It would
not reach the target, and a strategy's stray write could then damage the feed before it is journalled.

## The order path

Quoting 2,000 instruments has a flat profile: no function exceeds 8%, and many samples are on the first load of an order, an
overlay or a section. The figures below are CPU seconds on the loaded 2-core machine. Separate runs there differ by up to 50%, so
the programs ran at the same time on one core, which also makes them share its cache. Both wrote identical journal files.

| Tape | Before | After |
|---|---|---|
| 4 M messages, 2,000 instruments, 340,000 order messages | 2.66, 2.89, 3.10 | 2.34, 2.54, 2.79 |
| 5 M messages, one instrument, 4,500 order messages | 0.83, 0.81, 0.83 | 0.82, 0.79, 0.82 |

The changes were timed together. Percentages are shares of one profile before and one after, so they are only indications.

| Change | Evidence |
|---|---|
| The encoder collects scalars on the stack and builds a varint as one word | Alone, 65 to 31 ns per report |
| A round prefetches its requests; a fill search tests the root first and is not repeated | `find_fill_event` from 2.6% to 1.5%, but the prefetches take 1.2% |
| An instrument's sections hold its symbol and a halt flag | `get_statuses` was 0.9% |
| Overlays exchange buffers, and a venue checkpoint does not copy them | Not measured alone; meant for gateways and engines, which allocated for each decoded overlay |
| An output is encoded once for the record and the digest; a pending token is inline | Not measured alone |
| Pending reports are in a ring buffer | About 1% in one run |

Tried and not kept:

| Option | Result |
|---|---|
| Decoding a varint as one word | 39 ns per report against 36 to 42 |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | System time rose by 40 to 80%, with no consistent gain in user time |
| Slices of 128 Ki or 1 Mi messages instead of 256 Ki, on 2,000 instruments | Within the noise of separate runs |
| Slices of 16 Ki messages instead of 64 Ki, on one instrument | 5% less, but a large book would be copied four times as often |
| A summary that decodes only the last record | 4% less on 2,000 instruments and 2% on one, but nothing would compare the stream with its marks |

Both targets are still missed. On 2,000 instruments and 20 M messages, the parent process (cutting, journalling and the summary)
takes 18%, merging and delivering events 14%, building books about 14% and compressing the session stream 6%. No function of the
order path exceeds 2%.

## Compilers and copies

Commit 3bced63 removes two copies of each chunk that is read back; it was not timed alone. These builds of it ran at the same time on
different cores of the 32-core VM, with the output in memory. Seconds for 20 M messages:

| Build | One instrument, two runs | Quoting all 2,000 |
|---|---|---|
| g++ 12, `-O2` | 3.31, 3.28 | 7.63 |
| With `-march=x86-64-v3` | 3.25, 3.31 | 8.06 |
| clang 19 | 3.16, 3.13 | 7.31 |
| g++ with huge pages for the heap | 3.23, 3.14 | 7.29 |

None is worth a requirement on users.

## The limit

Estimated from one profile, a message of the single instrument needs about 95 ns without any index: 30 for the book and its event, 24 for
delivery with its digest, 17 in the kernel to read the tape and journal it, 12 for cutting and 9 for hashes. The budget is 100 ns, and the
index adds about 35. Building it only for slices in which the strategy has orders would save nothing, because a quoter has them in all.
Reaching the target requires a backtest that does not journal its feed, and `replay`, `diff` and `bundle` would then need the tape.

## hftbacktest

Version 0.9.4 (5f3ec40) builds against Debian's Rust crates after its recorder, its file reader and its live connectors are removed. It ran
an approximation of `market_maker` with its order-by-order FIFO queue model. Both sides had constant delays, and ran alternately on one core
of the loaded 2-core machine. CPU seconds for 20 M messages, against ff1ff29:

| Quoting | hftbacktest | Ours | Order messages: theirs; ours |
|---|---|---|---|
| The only instrument | 51.7, 43.9, 51.3 | 3.1, 2.9, 5.4 | 18,580; 13,630 |
| 1 of 2,000 | 0.38, 0.35, 0.31 | 1.13, 1.32, 1.50 | 4,144; 3,761 |
| All 2,000 | 9.1, 9.3, 7.5 | 12.2, 10.6, 10.1 | 1.45 M; 1.50 M |

Neither ratio compares equal work. The first book is very deep, which probably makes the peer's queues slow; it was not profiled. In the other
rows the peer reads one file per symbol, whose conversion is not timed, journals nothing, and runs each symbol as a backtest of its own.

## Quoting one of 2,000

The published rate fell from 16-19 M messages/s at a2904a6 to 12.4. That was mostly a difference between VMs. Run alternately on one of them, a2904a6 (g++)
took 1.42, 1.42 and 1.46 s, and 7943856 (clang) 1.16, 1.38 and 1.44 s. On the 2-core machine they took 0.95-0.96 and 1.03-1.14 CPU seconds. The new hash of the
whole tape is 5% of the profile.

The 60 ns of a message there were: 20 in the kernel to cache and write the journal, 11 to validate and cut, 6 to copy, 4 to hash, 2 to read, 3 for the tape's hash,
4 for the strategy, and the rest in allocation and lookups. Writing 620 MB to ext4 alone took this much system time, in two runs:

| Writes | Seconds |
|---|---|
| 90 KB, as one per block was | 0.40, 0.41 |
| 90 KB after `fallocate` | 0.32, 0.31 |
| 1 MiB | 0.25, 0.23 |
| **1 MiB after `fallocate`** | **0.14, 0.16** |
| 2 MiB with `O_DIRECT` | 0.08, 0.08. Not used, because the strategy would then read its feed from the disk |

The local journal now writes the full blocks of all bulk streams together. Alternately on two VMs, the backtest went from 1.28-1.83 s to 1.11-1.36 s, and from
1.16-1.44 s to 0.91-1.18 s. **On the loaded 2-core machine, system time rose** from 0.71 to 0.93 s, in the copy into new pages. The likely cause is that large
pages come from memory that the hypervisor has reclaimed. In the measured builds, a waiting block could still grow, which made damage lose more records.
A further record now triggers the write; that was not timed.

| Tried, not kept | Result |
|---|---|
| Huffman coding only for the session stream, whose zstd takes 8% when quoting all | 7.1, 9.6 and 10.2 s against 7.8, 10.1 and 11.0, together with the larger writes. That is within the noise, and the run grows from 668 to 711 MiB |
| Huge pages for the heap, again | User time fell by 7 to 9% and system time rose, for a net 0 to 5% |

## hftbacktest, with conversion

Version 0.9.4 (5f3ec40) was built with `rustc -C opt-level=3` after removing its external crates; it read raw event files, and used `HashMapMarketDepth`
and its FIFO queue model. A converter in Rust, written for this comparison, turned the ITCH file into one such file per quoted symbol. CPU seconds for 20 M
messages, alternately on one core of the 32-core VM. Our time after conversion is the part of a separate profile from the strategy's start on.

| Quoting | Its conversion | Its run | Ours, whole | Ours after conversion | Order messages: theirs; ours |
|---|---|---|---|---|---|
| 1 of 2,000 | 0.17, 0.17, 0.17 | 0.31, 0.37, 0.38 | 0.90, 1.12, 1.18 | 0.14, 0.17, 0.18 | 3,879; 3,633 |
| All 2,000 | 2.1, 2.1, 4.3 | 7.3, 7.5, 7.7 | 7.3, 7.9, 9.9 | 7.4, 7.7, 7.9 | 1.45 M; 1.55 M |

Twice its speed with conversion would leave 13 ns per message when quoting one. Reading and journalling the whole tape costs the kernel alone 10 ns at best.
When quoting all, books take about a quarter of our strategy's process, so even free books and a free journal would not double the speed. It runs one symbol
at a time from its cache, which a strategy that sees 2,000 instruments in tape order cannot do.

## After the second design of delivery

CPU seconds from command to exit, with `market_maker` on all 2,000 instruments. The programs ran alternately on one core of a shared machine.

| Tape and delays | 25c739a | With the changes below | Ratio of the medians |
|---|---|---|---|
| 2 M messages, noisy | 3.10, 3.06, 3.29 | 1.59, 1.77, 1.64 | 1.9 |
| 8 M, noisy | 7.61, 7.46, 8.02 | 5.43, 5.78, 5.89 | 1.3 |
| 20 M, constant | 16.3, 17.3, 16.7 | 13.9, 15.0, 15.2 | 1.1 |

| Change | Gain alone, in single runs |
|---|---|
| Slices of 262,144 messages, whatever the tape's size | 2.30 to 1.17 s for 2 M messages, measured with twice that size. None at 20 M, and larger slices gain nothing |
| Huge pages for the strategy's heap | 4.44 to 4.10 s, and 6.28 to 5.78 s, for 8 M |
| Only entropy coding for the session stream | Its share of the samples fell from 8% to 3%, and the run grew by 7% |
| A decoder that keeps its cursor in a register; delays drawn in blocks | 2% together |
| Consecutive tokens in one group of their hash table | Not measured alone |

**The target of twice hftbacktest's speed is still missed** on 20 M messages. Delivery is only a tenth of this case, and a single reader gains nothing from ranks. Books
and matching take about a quarter each, and the parent process a fifth. Many of the order path's samples are first loads of one instrument's state.

## The feed of an earlier run, and validation without levels

Since [the correction](../bugs/tape/backtest-accepted-inconsistent-tape.md), a backtest validates every book. That doubled the command when it quotes one of 2,000 instruments: on one core of an idle VM,
25c739a took 0.95 (0.95-1.30) s and 5b9f063 2.15 (1.74-2.25). The strategy's process is 5% of that.

| Change | Gain alone, quoting one of 2,000 on one core |
|---|---|
| `backtest --feed-from` (ff41df3e). It is the counterpart of hftbacktest's converted files | 1.70 to 0.17 s. Quoting all, it costs 9% more than the tape, because it still validates and journals everything |
| A book that writes no events keeps no price levels (efcfd5d1). They are rebuilt from the orders when events follow | Side by side: 2.24, 2.25 and 2.82 CPU seconds to 2.04, 2.03 and 2.64. Validation alone falls by 17 to 28%, also in a night's sequencer |

**hftbacktest itself was not run again,** because this machine does not reach PyPI. The ratios below go through 25c739a, which was measured against it above. Both builds ran at the same time on one core, three times.

| CPU seconds of the strategy's process | 25c739a | 6b8f3aa1 | Ratio then | Implied ratio now |
|---|---|---|---|---|
| Quoting one | 0.085, 0.091, 0.086 | 0.099, 0.089, 0.104 | 2.2x | 1.8 to 2.2x |
| Quoting all | 15.2, 10.3, 12.9 | 11.1, 8.5, 9.7 | 1.0x | 1.2 to 1.4x |
| Quoting one, at 46684ef7 and a higher load | 0.165, 0.142, 0.134 | 0.147, 0.142, 0.158 | 2.2x | 1.9 to 2.5x |
| Quoting all, likewise | 15.2, 14.9, 15.4 | 12.5, 12.2, 12.3 | 1.0x | 1.2x |

The whole command with `--feed-from` takes 0.15 to 0.18 s, where hftbacktest's run took 0.31 to 0.38 s on a VM on which 25c739a was equally fast. So the target is about met for one instrument, and **missed for all**.

Quoting all, the reports and orders are byte-identical to those of 5b9f063, also with `--feed-from`.

Twice the speed needs 35 to 40% less time after the conversion. That time divides as follows, in one profile:

| Part | Share | What stands in the way |
|---|---|---|
| Matching | 29% | Each of 1.5 M orders searches the book's history for its next fill, in an image that is cold |
| Books and their index | 15% | A slice has 130 messages for the mean book, which it loads and copies |
| Merging and delivering | 15% | The first load of each event |
| Tracking orders | 12% | The first load of an order |
| The summary, in the parent | 10% | It decodes the stream, and checks it against its marks and promise P3 |
| The kernel and the allocator | 9% | |
| Encoding the stream | 5% | hftbacktest stores nothing |
| The strategy, and the rest | 5% | |

No function exceeds 6% of the command. Without any books, stream and summary, the time would fall by 30%. Most parts wait for memory: the state of 2,000 instruments exceeds the 1 MiB of cache that these VMs can use,
and one strategy must see them in tape order. hftbacktest runs one instrument at a time.

Not built: building the next slice and reading the summary on other threads. They would shorten the command on several cores by at most a quarter, and save nothing on one.
