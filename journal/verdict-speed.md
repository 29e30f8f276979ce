# From the last seal to the last verdict

## Problem

A full night took 9 to 13 s after its last seal, and a small night on a remote journal took 15 s.

A profile of 40 strategies at scale 0.005 had 0.8 CPU seconds. A third was the scan of the three streams and the feed's checksums, and a quarter
was the context of the verdicts. **Wrong guess:** that reading the manifests again for each book was the cost. It was 7%.

The time follows the largest strategy, not the total. One basket with 418,000 order messages per path took 1.4 CPU seconds. A night gave each strategy
one thread, and its two index baskets can send about ten times as many messages each.

## Changes

The figures are from a loaded two-core machine, so they are CPU times and counts. The JSON of `diff` and `summary.json` were equal before and after.
The changes were measured together, on workloads that each stress one of them. **A full night was not measured for them.**

| Change | Workload | Before | After |
|---|---|---|---|
| A thread for each of a strategy's streams. A `replay` that equals `live` takes its peaks from `live` | That basket, one run: the longest thread; all threads | 1.19 s; 1.39 s | 0.40 s; 0.65 s |
| A cache of the first records that each source reads. One catalog per run, and a book no longer builds a slice | `diff` of 40 strategies on a remote journal, one run | 24,918 packets, 195 MB | 11,748 packets, 109 MB |
| The same | `diff` of 40 strategies on a local journal, three alternating runs | 0.96, 0.84, 0.81 s | 0.75, 0.74, 0.74 s |
| The same | `diff` of one `environment` verdict, for two strategies, mean of five | 62, 63 ms | 52, 56 ms |

Three further changes matter only with many cores, and have no figure:

- All threads share one index of a local journal, and scan its three replicas in parallel. Each thread used to read every segment header of the running replicas.
- Strategies that need the same partitions divide the feed's checksums among them. They used to wait for each other at every partition, in the same order.
- Strategies with the most instruments are evaluated first.

## Not built

Scanning the streams while they grow would leave almost nothing after the last seal. It would take the same CPU time from a run that has little to spare, and
each look at an unsealed stream reads the write-ahead logs and flushes the segment files on the disk that dependent commits wait for.

A single `diff` gained little. Its profile is flat, and led by page faults, copies and checksums.
