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

## Followers and remote reads

The aim was to halve the CPU time of the two replays, the two audits and the verdicts. These are three alternating runs of
`bench/night.py --scale 0.005 --seed 7 --no-kills` on three cores of a loaded machine, in CPU seconds.

| Work | 25c739a | df6b1fe |
|---|---|---|
| `replay` | 7.5, 7.1, 7.8 | 4.2, 4.5, 4.4 |
| `replay-sim` | 6.3, 6.1, 7.0 | 3.6, 3.7, 3.6 |
| Both audits | 5.6, 5.5, 6.1 | 4.6, 4.6, 4.7 |
| Those workers with their start, and their host | 30, 30, 32 | 15, 15, 15 |
| The launcher, which computes the verdicts | 6.5, 6.2, 7.2 | 5.0, 5.8, 4.9 |

The total fell by 46%, which misses the aim. Most of the gain comes from changes that other entries measure: the delivery of feed runs, the
decoder, local followers, forked workers and shared books. The host's figure also lost its relay, which another host now runs. The audits gained least. Their profile is flat: no
function has over 7%, and a quarter is the kernel.

Three changes concern the verdicts alone. The remote figures are single runs of `bench/namespace_night.py` with 100 strategies, counted at the verdict tasks' socket calls.

| Change | Measure | Before | After |
|---|---|---|---|
| The launcher checks the feed once while the first tasks run, and a task reads manifests only up to the time of its book | Bytes received; messages sent; most by one task | 197 MB; 16,279; 975 | 144 MB; 9,888; 589 |
| Both sides of an alignment share their slices | User seconds of a local `diff` of 300 strategies | 3.55, 3.54, 3.58 | 3.39, 3.26, 3.15 |
| The scan fills the cache from which the context reads | The same; its peak memory | 3.39, 3.26, 3.15; 84 MB | 3.07, 3.22, 3.12; 159 MB |
| The last two together | Bytes received; messages sent | 144 MB; 9,888 | 121 MB; 8,544 |

The first saving grows with the length of the day, since each task read every manifest.

**Rejected without building:** reading only the last record of `replay`, which would save one of three scans. That scan is what compares the reports that the replay
took from a relay's memory with those that the journal holds.

**Rejected without building:** checkpoints for replays, so that a moved one need not start at `on_start`. A lost machine restarts a session together with its replay. If `on_save`
omits a member that was set early and is read at the close, both lose it and agree, whichever checkpoints they use and however often those were tested before the loss. Only a process that
never loaded one can show that. A moved replay can therefore only get faster by cheaper events and more machines.

A task still makes two round trips for each partition of its first slice, one partition after another.

## The last seconds of a local night

At e8846b8c, a full night on 32 cores took 9 s after its last seal. All its sessions end together, and `diff` of the stored run took 8 s, so the time is CPU time.
A profile of `diff` at scale 0.2 with seed 4602, on a quiet VM with 8 cores:

| Part | Share |
|---|---|
| The three scans. Of these, decoding has 26 points, hashing re-encoded entries 14, and reading 8 | 57% |
| Books for the context, which do not grow with the day | 20% |
| Second passes for the first differing order and fill | 17% |

The second passes read to the end if all orders were equal, or if a fill had no later counterpart. The scan now keeps a digest of the orders, and how far the fills' identifiers and times ever step back, which ends both searches exactly.
Reports are hashed without being encoded. Three alternating runs took **34.8, 33.4 and 31.3 CPU seconds before, and 26.9, 25.8 and 26.7 after**, with equal JSON. The two changes were not measured apart.
**Rejected:** a multiplicative hash of the fields instead of XXH3. Those runs had it, and a single run with XXH3 took 26.9 s too.

In the night itself on those 8 cores, the last verdict followed the last seal by 4.6 s. During the first second, two or three cores indexed the running replicas and verified the feed. That now starts when the feed is sealed, 13 s earlier there.

**Not built:** scanning the streams while they grow. It moves about 110 CPU seconds into a night whose cores are busy, and adds the replicas' work of serving three streams for each strategy.

## The scan of the running replicas

In a profile of a twentieth at c61c2e72, the verdicts started 0.8 s after the last seal. Two or three threads meanwhile built and freed a map with every update of the replicas' logs, with two allocations each.
The scanner now keeps the frames, and decodes a stream's updates when that stream is opened (22b5ef0d).

From the last seal to the last verdict on 32 quiet cores, in the 15 alternating pairs of [night-shapes](night-shapes.md): 0.4 to 1.1 s with a mean of 0.69 at c61c2e72, and 0.4 to 0.9 s with a mean of 0.58 at d2abbd99.
At scale 0.05 on 8 cores, c61c2e72 took 2.1, 2.0 and 2.1 s, alternating with 1.8, 1.7 and 1.7 s for c0a847bc. Those commits also differ in other changes.

**That does not meet the 5 s for a full night**, which was not measured again. In `diff` of that twentieth, the three scans take 3.4 of 8 CPU seconds and grow with the day; books and second passes take the rest and do not.
The scans have no function above 6%. Larger blocks for their queues and a flat map of the holdings gave 8.5, 8.1 and 9.3 user seconds against 8.6, 8.3 and 8.0, and were not kept. What remains is to scan while the sessions run.
