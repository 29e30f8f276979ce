# Building books

## Problem

The targets are 43 ns per message on 50 instruments, 75 ns on 2,000, and twice the speed of itch-order-book. The first design
took 74 and 127 ns on the 32-core VM, and 160 to 190 ns with the multi-version index.

These VMs have no usable L3 cache, presumably because other tenants fill it: a pointer chase takes 9 ns in 768 KiB and 150 ns
in 2 MiB. One core streams about 9 GB/s. A book is therefore cold whenever its next chunk starts.

## First design

One loop applied a chunk's messages in tape order, to books that always linked their orders into queues.

Figures are CPU time on 2 AMD EPYC cores at a load average of 6 to 13. The same binary varied by up to 1.7x between
runs, so small differences mean nothing.

`bench/book_building.cpp` has 10 M messages on
equally busy instruments. The table shows events without the index, two runs each, in ns per message.

| Reference table | Prefetching | 50 books of 200 orders | 2,000 of 200 | 2,000 of 1,000 |
|---|---|---|---|---|
| Linear probing, 48-96 bytes per order (commit 04dc394) | Entry | 69, 64 | 115, 108 | 213, 169 |
| Buckets of six tags, 11-21 bytes per order | None | 45, 47 | 109, 106 | 229, 202 |
| Buckets | Whole book, if small | 43, 50 | 83, 78 | 169, 176 |
| Buckets | Bucket | 65, 44 | 133, 118 | 146, 147 |
| Buckets | Whole book if small, else bucket | 52, 40 | 109, 102 | 154, 151 |

Linear probing came first because one cache line can be prefetched. The profile showed its probe and backward-shift
loops among the hottest instructions; comparing six tags in one word removes those branches.

The last two rows were meant to prefetch the order as well, but g++ 12 had removed the call: a function that only
prefetches counts as free of side effects. Counting prefetch instructions in the object file showed it. With forced
inlining, at twice the machine load:

| Prefetching | 2,000 of 200 | 2,000 of 1,000 |
|---|---|---|
| Whole book, if small | 117, 133 | 223, 217 |
| Bucket, then order | 136, 127 | 216, 194 |
| Whole book if small, else bucket and order | 124, 101 | 157, 177 |

Price levels are a sorted array for the best 1,024 and a tree for the rest, because an array alone is quadratic when a
tape keeps adding worse prices.

## Second design (commit 439bcf0)

- A chunk's messages are grouped by instrument. One book at a time is loaded into the cache and updated.
- A book holds orders and levels. An order's key is its time priority, so only the index needs linked queues. `HistoryWriter`
  keeps them, and rebuilds them by sorting after a restore.
- A slot is reused at once. Before, the index kept a removed order in its slot until the slice ended, so one instrument with
  15,000 live orders spread over 9 MB. The history is now appended to the image instead.

The machine's speed drifts by 1.5x within minutes. Variants were therefore loaded into one process, which gave each slice to
each variant in turn; equal code then differs by up to 5%. CPU ns per message, for events and for events with the index:

| Variant | 50 books of 200 orders | 2,000 of 200 | 2,000 skewed, 2 M orders |
|---|---|---|---|
| First design | 42, 77 | 75, 131 | 123, 223 |
| **Second design** | **29, 51** | **47, 85** | **63, 152** |
| Without loading whole arrays | 33, 52 | 62, 111 | 85, 180 |
| Without prefetching for later messages | 29, 49 | 45, 86 | 68, 167 |
| Without the cache from price to level | 34, 55 | 48, 84 | 67, 174 |
| Without the branch-free thresholds of passive adds | 29, 59 | 47, 92 | 60, 167 |

On one instrument with 15,000 orders, the index went from 220 to 111 ns at a higher load. Prefetching in the copy of the
book into its image came later, and took the skewed tape from 190-205 to 179-183 ns; non-temporal stores gave 185-187.
Prefetching an order's queue link gained little until its two neighbours were prefetched as well: 96-122 became 83-98 ns on one
book of 50,000 orders.

**Prefetch instructions were the wrong guess.** Grouping alone took books without events on 2,000 instruments from 73 to only 69 ns,
and the profile showed misses on lines that had just been prefetched. Reading one byte of each line instead gave 44 ns. The
likely cause is that the processor drops most of a burst of prefetches. One prefetch per message does work.

| Tried, not committed | Result |
|---|---|
| Loads for batches of 128 messages instead of prefetching ahead | 107 ns against 90 on the skewed tape |
| Loading whole arrays of up to 1 MB instead of 128 KiB | 132 ns against 111 on one instrument |
| Prefetching events or frames; non-temporal prefetches; buckets a third emptier | No gain |
| Huge pages, in the pointer chase only | 188 ns against 235 in 64 MiB, no gain in 8 MiB, and first touch costs 3 ns per byte against 0.5 |

Commit 439bcf0 also disabled jump tables and vectorization. Measured alone, that gained nothing, and it was removed.

## Result

`book_building` on the idle 32-core VM, with 10 M messages and a new seed, three alternating runs of three passes each. Commit
ab618fd against 6254d13, which precedes the prefetching of neighbours; median and range in ns per message:

| Row | 50 instruments, before | After | 2,000 instruments, before | After |
|---|---|---|---|---|
| Books only; afterwards without queues | 44 (42-46) | 28 (23-30) | 78 (76-81) | 43 (39-50) |
| Events | 47 (45-51) | 28 (28-33) | 83 (80-85) | 48 (44-56) |
| Events and index | 87 (81-98) | 55 (51-60) | 120 (117-128) | 78 (74-80) |

The first design was 1.6 times as fast on this VM as on the one that gave 74 and 127 ns, so only figures of one run compare.

## The peer

itch-order-book (`-O3 -march=native`) and `feed_stages` ran alternately on the loaded 2-core machine, on 10 M messages with
references renumbered from 1. The peer's copy was changed to report CPU time and to reserve a smaller order table.
Neither side links queues or writes events; ours validates every message. Three runs, in ns per message:

| Instruments | itch-order-book, from the file | Our books | With reading, keying, splitting and hashing | Ratio, from the file |
|---|---|---|---|---|
| 50 | 88, 68, 67 | 28, 22, 22 | 56, 41, 40 | 1.6, 1.6, 1.6 |
| 2,000 | 175, 146, 146 | 48, 57, 47 | 75, 90, 71 | 2.3, 1.6, 2.1 |

The last column is the fair one, and it misses the factor of two on 50 instruments: cutting a slice costs as much as its books.

[backtest-speed.md](../measurements/backtest-speed.md) has the comparison with hftbacktest.

## Sequential prefetching, again

"No gain" above was wrong for a large book. With 50,000 orders, a sixth of the samples waited for the next frame and its offset, which are
sequential. Commit 69f7428 prefetches those, the events and the history's two output arrays. With the index, in ns per message:

| Tape | Before | After |
|---|---|---|
| One instrument, three passes | 126, 94, 128 | 106, 79, 108 |
| 2,000 skewed instruments | 98 | 97 |

Prefetching in the counting sort or the thresholds, a longer distance, and the same prefetches for small books each changed it by under 5%.

## With a night's books

A night has 2 M live orders and slices of 524,288 messages, so each slice finds about four cold orders for every message. `book_building` on 32 M such messages, with the variants running side by side on a loaded machine. Cells are the
range of three passes, in ns per message; equal code differed by 15%.

| Variant | Books only | Events and index |
|---|---|---|
| As it is | 69-81 | 154-177 |
| Without loading the orders; any array | 76-78; 92-109 | 152-159; 162-188 |
| Loading only arrays of a quarter of the size | 79-86 | 151-169 |
| Huge pages for the heap, which has the images here | 65-76 | 133-153 |

| Variant of the copy into the image, six passes | Events and index |
|---|---|
| As it is | 114-157 |
| Non-temporal stores | 114-150 |
| `memcpy`, and then the links | 133-160 |
| No copy: the orders go to one warm buffer | 137-158 |

**Wrong guess:** that an image which shares the unchanged orders with its predecessor would halve the cost. The last row bounds that design's gain, and shows none: the time goes to reading the cold book, about 250 bytes per message, and
skipping that pass only turns it into scattered misses. So none of these was kept. Huge pages would need a setting of the C library in each node's environment, and cost each thread's arena 2 MiB.
What remains is fewer builders, or [more machines for one strategy](sequencer-and-wide-strategies.md).
