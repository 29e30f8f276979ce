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

After books became faster, the first row took 131-173 ns against 869-927 ns at a higher machine load, and that private book
links no queues and answers only the best price.

A private book also has to apply every event between two queries, so it loses by more for a session that trades less often.
A linear scan would make a quoter quadratic in the slice size.

The first idea was a price bound per block. It fails for the commonest order, one that waits in the queue at the best
price: every execution ahead of it passes the price test, and each request would examine them again. The threshold is
therefore (price, time of the first order in the queue), which is exact.

Each slice's image holds the book at its start, the orders that it adds, and each order's changes, so it is
self-contained: a host can free slices in any order, and a snapshot for a late joiner comes from one image.

## Cost

An indexed image is self-contained, which costs 36 bytes per order slot and slice however few messages the slice has. An
instrument's slot count never shrinks. Very small slices on a large book would need images that refer to earlier ones.

The index adds 20 to 40 ns and 39 to 65 bytes per message on books of 200 orders, and 90 ns with 2 M live orders, so only
engines and `sim` hosts build it. [book-building.md](book-building.md) has the measurements.
