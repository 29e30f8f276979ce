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

Each slice's image holds the orders by slot and each slot's changes, so it is self-contained: a host can free slices in any
order, and a snapshot for a late joiner comes from one image.

## Cost

`book_building`, in ns per message on the same machine:

| Instruments | Books only | With events | With events and the index |
|---|---|---|---|
| 50 | 48-51 | 51-55 | 90-96 |
| 2,000 | 92-100 | 97-102 | 132-143 |

The index adds about 40 ns and 41-67 bytes per message, so only engines and `sim` hosts build it. The targets of 43 and 75 ns
are missed here. In a profile of a backtest, removing shares from an order is the largest part.
