# The multi-version book

## Problem

Sessions are at different virtual times, so matching reads a book as of any time in the window. `sim` workers read it from
shared memory that they cannot write. A resting order also needs the time of its next fill, thousands of times per slice.

## Options

Measured with `book_history` on 250,000 events of the busiest instrument, CPU time on a shared 2-core machine, three runs:

| Query | Multi-version book | Alternative |
|---|---|---|
| The best three offers as of a time | 91-124 ns | A private book that follows the session: 888-934 ns |
| The next fill of an order at the bid | 120-1,475 ns with a tree of fill thresholds | Linear scan: 42 us |
| The same, $1 below the bid | 20-160 ns | Linear scan: 454-462 us |

A private book also has to apply every event between two queries, so it loses by more for a session that trades less often.
A linear scan would make a quoter quadratic in the slice size.

The first idea was a price bound per block. It fails for the commonest order, one that waits in the queue at the best
price: every execution ahead of it passes the price test, and each request would examine them again. The threshold is
therefore (price, time of the first order in the queue), which is exact.

Each slice's image holds the orders by slot and each slot's changes, so it is self-contained: a host can free slices in any
order, and a snapshot for a late joiner comes from one image.

## Cost

An indexed image is self-contained, which costs 36 bytes per order slot and slice however few messages the slice has. An
instrument's slot count never shrinks. Very small slices on a large book would need images that refer to earlier ones.

`book_building` with 5 M messages and the first reference table (see below), in ns per message on the same machine:

| Instruments | Books only | With events | With events and the index |
|---|---|---|---|
| 50 | 48-51 | 51-55 | 90-96 |
| 2,000 | 92-100 | 97-102 | 132-143 |

The index adds about 40 ns and 41-67 bytes per message, so only engines and `sim` hosts build it. The targets of 43 and 75 ns
are missed here. In a profile of a backtest, removing shares from an order is the largest part.

## Building books

Figures are CPU time on 2 AMD EPYC cores at a load average of 6 to 13. The same binary varied by up to 1.7x between
runs, so small differences mean nothing.

The targets are 43 ns per message on 50 instruments and 75 ns on 2,000. `bench/book_building.cpp` has 10 M messages on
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
| Whole book if small, else bucket and order (chosen) | 124, 101 | 157, 177 |

These runs are near the first target and miss the second. The ranking of the prefetching variants needs an idle machine.

Price levels are a sorted array for the best 1,024 and a tree for the rest, because an array alone is quadratic when a
tape keeps adding worse prices.
