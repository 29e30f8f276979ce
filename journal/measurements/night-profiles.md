# Where the night's time goes

**The questions for separate machines:** where does the night's time go on 131 one-core machines, by `lomond profile`, before the commit path changes? What limits it after each redesign?
Network namespaces share cores and have no round trip of a millisecond, so they cannot answer either.

All runs are `bench/night.py` with default settings and no predictors, on shared virtual machines. *Small machines* have one core and send through a tunnel on that core; one more with 8 cores has the
launcher and the sequencer. Their speeds differ by a factor of 2, so only runs of one cluster compare.

## The full night at 5b9f063

One run each, with seed 7101 and three kills, before `lomond profile` existed. The night has 76 M commits, and its busiest session 505,000.

| | 32 cores | 131 small machines |
|---|---|---|
| Command to last verdict | 463 s | 2,285 s |
| Limit: 505,000 idle commits | 166 s, at 0.33 ms | 707 s, at 1.40 ms |
| Start-up; last seal | 0.6 s; 454 s | 2.7 s; 2,254 s |
| Verdicts: half, 90%, last | 463 s for all | 2,266, 2,271 and 2,285 s |
| The busiest session waits for commits | 407 s, at 0.81 ms | 1,760 s, at 3.49 ms |
| It waits for the feed; for the gateway | 14 s; 22 s | 457 s; 7 s |
| Cores: busy, idle, stolen | 84%, 15%, 1%. Pollers are 27% | 27%, 67%, 6% |
| CPU seconds without pollers | 7,875 | 31,200 |
| Disk; network | 164 GB written for 53 GB stored | 435 GB sent |

## Local replicas and local matching

Commit 7271941 has [stream extents](../decisions/stream-extents.md), [gateway copies](../decisions/gateway-copies.md), the feed by instrument and the planner for sessions. One run on 131 small machines, at scale 0.05
with seed 7601 and no kills, had correct verdicts. The probe's least commit there was 1.84 ms for the median writer, and 1.41 and 2.74 ms for the best and worst tenth.

| | |
|---|---|
| Command to last verdict; limit | 140 s; 51 s for 27,950 commits at the probe's median |
| Half, 90% and the last machine | `sim` 88, 88 and 111 s. `live` 133, 133 and 138 s. Verdicts 136, 137 and 140 s |
| Cores | Computing 28.6%, sending 1.7%, disk 2.6%, waiting 58.2%, stolen 8.8% |
| Hops, p50 and p99 in us | Round 54 and 2,832. Quorum 2,009 and 12,822. Flush 271 and 3,922. Wake-up 64 and 1,741 |
| The session with the most commits | 2.12 ms for each, 0.06 ms for the gateway, and 69 s of waiting for the feed |
| Why the last were last | Slow machines and links. The slowest session's commits took 4.1 ms, and the busiest machines had 26 to 43% stolen. Eight were excluded, which moved 77 sessions |
| CPU seconds | Replicas 949, `live` hosts 460, gateways 217, `live` workers 217, `sim` hosts 168, `sim` workers 157, publishers 154, replays 217 with their hosts, engines 19 |
| Network | 20.8 GB in 14.2 M packets |

A typical commit was now within 16% of the probe's, and the second round trip was gone. Yet the night took 2.7 times the limit, because the window made every `live` session wait for those on the worst machines.
The run of the earlier design on this cluster was lost before its output had been copied, so there is no ratio.
