# No window across machines

## Problem

On 131 one-core machines, the busiest session waited 457 of 2,285 s for the feed or the window. Every live host stayed within six slices of the slowest, about 9 s of that night.
So any machine's stall of a few seconds reached all others, and the night lasted the sum of each window's slowest session instead of the longest session.

The window existed because engines hold the books of only a few slices, and multicast sends each slice once. With unicast, a publisher already supplied any slice. With
[copies in gateways](gateway-copies.md), matching no longer needs the engines' books either.

## Options

| Option | Decision |
|---|---|
| The same window, bounded by the engines' memory: about 64 slices | Not built. It covers 4% of a night, so load that moves during the day still adds up. Hosts at its front would still stop whenever the slowest stalls |
| That window with a front that slows down instead of stopping | Not built. It is a second pacing rule, with the first drawback |
| **Unicast hosts do not wait at all** | Chosen |

The coordinator still moves the engines' window with the slowest host, whose gateway can therefore use the engines. Three things had depended on hosts being close together:

| Dependence | Now |
|---|---|
| The sequencer stayed 20 slices ahead of the window | With several hosts it writes at full speed. Following the foremost host would come to the same, since some host has only light strategies |
| A publisher evicted its lowest slices, and read the journal for those | It drops what its own machine has passed, and keeps the slices that it leads: 230 MB of a night in a group of 32. Each consumer has its own prefetching |
| A GLIMPSE reply waited until the engine had published that time | The engine refuses, and the session asks it to [reload](trailing-windows.md) that slice |

Multicast and the wall clock keep the window, and so do the sessions of one host.

## Measured

[host-cost.md](../measurements/host-cost.md) has the runs on 36 machines. Half of the machines finished `live` after 21 s instead of 45 s, and 90% after 30 s. The last took 44.9 s instead of 46.2 s: its sessions
had waited for the feed for under 1 s even with the window, because that machine was the slowest all the time. The session with the most commits, on another machine, took 3.4 ms for each instead of 4.0.

**Wrong guess:** that gateways could copy whole partitions for the hosts outside the engines' window. They restored 1,400 copies from the journal, which added 1.1 GB to 2.3 GB. One machine with a basket received six times the feed.
Gateways now copy single instruments, which their machine's publisher has anyway (0199fb9).

**Wrong guess:** that a publisher could fetch each slice for all consumers behind it, however far. Slices for a lagging one then displaced those that it led, and in a simulation the journal sent the feed twice.
Those slices now go first, starting with the one that is needed last.

## A larger window within a host

A host's window now shrinks to its [memory budget](memory-budget.md), but does not grow beyond `window_slices`. The ten slowest sessions waited at most 0.4 of 46 s for the feed, so there was nothing to gain.
Growth has a price: light sessions would fill the budget at once, and first touching a page costs these machines 1.5 ns per byte.

## Not built

- The sessions of one host still wait for each other, until one moves to a trailing window.
- A `sim` host can lead its `replay` host by more than its memory holds. That host then builds its own books.
- `summary.json` and scheduled faults take the run's position from the slowest host, so a fault "in a burst" finds the others elsewhere.
