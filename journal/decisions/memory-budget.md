# One memory budget for a machine

## Problem

One strategy on all 2,000 instruments with 2 M live orders, beside nine small ones, took 6 GB on a worker with the budgets of a 4 GB machine. A slice of all instruments has about 170 MB, because it holds every live order.
Each cache had its own limit, none followed a cgroup, and a host's main window had six slices whatever their size.

## Options

| Option | Decision |
|---|---|
| Each cache grows while `MemAvailable` allows | Not built. The first cache would take the memory that strategies need later, and a ring does not return pages |
| A counter of all caches in the machine's shared node table | Not built, for the first of those reasons |
| **Fixed shares of the machine's or cgroup's memory, in one table** | Chosen |

A cache always holds what its readers need at once, so a budget never stops a run. A window shrinks to two slices at the least.

## Each step

The peak proportional set size of all processes on that worker, in MiB, with hosts' budgets as on a 4 GiB machine. Each row is one run.

| Step | Peak |
|---|---|
| Windows shrink to three quarters of 819 MiB. The gateway's new copy still follows the physical memory. 24 M messages | 7,884 |
| All caches follow one budget, of which a host has 410 MiB. 48 M messages | 4,804 |
| A trailing window opens only if four more slices would fit | 2,749 |

**Wrong guess:** that slices were all that mattered. When the wide strategy moved to a trailing window, the main window kept building its instruments so that it could return. Each of the three
hosts then had those books twice. On a small machine that strategy now holds back the others of its host instead.

## Not built

- Books are outside the budget. Four builders of all instruments take about 250 MiB each at this depth.
- Shares assume three hosts. A machine that adopts sessions has more, whose windows are bounded only one by one.
- No session moves away because its machine is short of memory.
