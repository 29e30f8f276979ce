# Where a night with predictors spends its time

All runs are `bench/night.py --scale 1 --seed 8301 --setting cluster.predictor=true`, with the three kills, once each. Every verdict was correct. [predicted-nights](../decisions/predicted-nights.md) has the changes.
*Small machines* have one core and send through a tunnel on it; one more with 8 cores has the launcher and the sequencer, and a compressed tape.

## 160 small machines

The build was 2a93c9ce. The hashes of all 32 exports of strategies equal those of a default run on one machine. The feed's export was not hashed. Other runs shared the network.

| | |
|---|---|
| Command to last verdict; limit | **306 s**; 157 s for the sequencer, whose machine had 23% steal time |
| Start-up | 5.4 s |
| Half, 90% and the last machine | `sim` 156, 214 and 295 s. `live` 156, 173 and 280 s. Replays 160, 239 and 295 s. Verdicts 195, 284 and 305 s |
| Cores until 90% | Computing 50%, sending 1.1%, disk 0.3%, waiting 42%, stolen 7%. In the first 128 s, computing was 64% |
| Commits: count; p50, p99 and mean | 2.2 M; 3.3, 31 and 5.5 ms |
| Why the last were last | The last two machines had a nondeterministic session with 70,000 and 75,000 commits of 3.7 and 3.5 ms, and about six others. They computed for 76 to 78%, with 12 to 15% stolen |
| The longest stall of a `live` or `sim` session | 3.9 s |
| CPU seconds | 14,100: hosts 4,990, workers with predictors 2,640, gateways and engines 2,030, publishers 1,490, replicas 1,400, replays and audits 1,350. Tunnels and the rest took 7,300 |
| Network | 281 GB in 22 M packets |

## 178 small machines

Both runs used the same machines, other than those above, and shared the network with other runs. They also have that day's cheaper events, books and sequencer. The second has the fix of 1f56435a.
All 32 exports of strategies of the second run have the hashes of a default run, and so have the ten that were hashed of the first.

| | 576ab1b7 | With the fix |
|---|---|---|
| Command to last verdict | **246 s** | **242 s** |
| Limit: 20,400 CPU seconds with the tunnels; the sequencer | 110 s; 93 s | 110 s; 160 s, because a third of its machine's time was stolen |
| Start-up | 3.6 s | 3.4 s |
| `sim`: half, 90% and the last machine | 101, 134, 201 s | 161, 170, 222 s |
| `live` | 108, 140, 236 s | 160, 168, 237 s |
| Replays | 130, 158, 237 s | 164, 194, 237 s |
| Verdicts | 136, 155, 245 s | 171, 198, 239 s |
| Cores until 90%: computing, sending, disk, waiting, stolen | 61, 1.6, 0.3, 28, 9% | 56, 1.5, 0.4, 33, 9% |
| Commits: count; p50, p99 and mean | 2.2 M; 2.7, 30 and 4.9 ms | 2.2 M; 2.8, 28 and 4.5 ms |
| Why the last was last | An index waited 162 s for its gateway, whose machine had been given three further hosts | A nondeterministic late starter, which cannot move, had commits of 6.1 ms on a machine with 36% stolen |
| The busiest nondeterministic session, with 73,000 commits | 2.7 ms each; its verdict came at 208 s | 2.5 ms; 208 s |
| The indices' waits for their gateways | 162 and 93 s | 83 and 90 s |
| Sessions handed over; replays and others restarted; machines excluded | 119; 356; 4, of which three for a real outage of one | 40; 21; 1 |
| The longest stall of a `live` or `sim` session | 7.7 s | 4.0 s |
| CPU seconds without the tunnels; network | 13,900; 276 GB | 13,900; 263 GB |
| The launcher's peak memory | 2.9 GB | 5.2 GB |

**What stands in the way** is the nondeterministic sessions. Alone on a machine that is half idle, one still waits 2.3 to 2.7 ms per commit, because its two peers are saturated for most of the run, although their books are paced.
Without them, the first run would have been at 90% after 155 s. An index's verdict then takes 8 s after its last replay.

## 164 small machines

The build was 46684ef7, with [one mover](../decisions/predicted-nights.md#one-mover). Other runs shared a network of 455 machines. All 32 exports of strategies have the hashes of a default run; the feed's was not hashed.

| | |
|---|---|
| Command to last verdict; limit | **200 s**; 103 s for 17,700 CPU seconds with the tunnels |
| Start-up; tape | 3.5 s; 74 s |
| Half, 90% and the last machine | `sim` 118, 161 and 195 s. `live` 123, 152 and 173 s. Replays 141, 170 and 195 s. Verdicts 159, 176 and 200 s |
| Cores until 90% | Computing 58%, sending 1.5%, disk 0.2%, waiting 33%, stolen 7% |
| Commits: count; p50, p99 and mean | 2.2 M; 2.3, 27 and 4.2 ms |
| Why the last was last | A nondeterministic `sim` session waited 166 s for 69,900 commits, on a machine that computed for 72% of the run. The other three such sessions with as many commits waited 123 to 137 s |
| Sessions handed over; restarted elsewhere; machines excluded | 108; 0; 0 |
| The longest stall of a `live` or `sim` session | 4.2 s |
| CPU seconds without the tunnels; network | 12,600; 257 GB |
| The launcher's peak memory | 867 MiB |

The strategy `busiest` then ran its day alone on the launcher's 8 cores, with a predictor and `--feed-from`. It took 15.0 s from this run's journal on the cluster, and **13.9, 14.5 and 12.9 s** from the local copy.

## 32 cores

The build was 705cb8f4, on a Zen 3 VM with the tape in memory. The hashes of all exports, the feed's included, equal those of a default run.

| | |
|---|---|
| Command to last verdict; limit | **255 s**, which misses the target of 200; 169 s for 5,420 CPU seconds |
| Start-up; tape | 1.6 s; 246 s, because the window paces it |
| Half, 90% and the last session | `sim` 245 s for all. `live` 247 s for all. Replays 248, 249 and 249 s. Verdicts 252, 253 and 255 s |
| Cores until 90% | Computing 86%, sending 3.3%, disk 0.2%, waiting 10%, stolen 1.2%. A fifth of the machine, 1,620 s, was not the run's processes' work, and is mostly pollers |
| Commits: count; p50, p99 and mean | 2.2 M; 2.1, 32 and 4.3 ms |
| Why the last were last | The window keeps all sessions together. Even the indices and the nondeterministic sessions waited for the feed for a third of the run or more |
| The killed host | Its sessions stalled for 5.7 s at most |
| CPU seconds | `sim` workers with predictors 1,170, `live` ones 890, replays and audits 1,230, hosts 660, replicas 540, engines 380, gateways 340, the sequencer 190. Workers that were killed may be undercounted |
| Disk | 10.5 GB per copy |

**What stands in the way.** 200 s would need 85% of the cores for work, and the run gets 66%. The spare cores of the reserved stages keep a nondeterministic `live` step at 1.9 ms. [Every variant with fewer](../decisions/predicted-nights.md#reserved-cores)
lengthened that step, and then idled as much. The rest must come from CPU time, in a flat profile.

### With a window of 16 slices

The build was c9ded242, on another VM. It had the two [changes of the scheduler](../decisions/predicted-nights.md#a-wider-window-and-fewer-reserved-cores-again) that were then removed. The hashes of all exports equal those of a default run.

| | |
|---|---|
| Command to last verdict; limit | **231 s**, which misses the target of 200; 163 s for 5,220 CPU seconds |
| Start-up; tape | 1.2 s; 223 s, because the window paces it |
| Half, 90% and the last session | `sim` 222 s for all. `live` 224.5 s for all. Replays 225 s for all. Verdicts 228, 229 and 231 s |
| Cores until 90% | Computing 83%, sending 3.9%, disk 0.2%, waiting 13%, none stolen. 990 s were the pollers' and the launcher's |
| Commits: count; p50, p99 and mean | 2.2 M; 1.1, 16 and 2.2 ms |
| Why the last were last | The indices' `live` sessions waited 154 and 141 s for their gateway, and only 15 and 29 s for the feed. The busiest nondeterministic one waited 2.0 ms of each step's 2.6 for it |
| The killed host | Its sessions stalled for 5.3 s |
| CPU seconds | `sim` workers with predictors 1,080, `live` ones 840, replays and audits 1,130, hosts 680, replicas 530, engines 430, gateways 370, the sequencer 170 |
| Peak memory | The launcher 1.3 GiB, the gateway 1.8, and the three hosts 2.5, 1.9 and 3.5 |

| Of the 231 s | Seconds |
|---|---|
| The nodes' and workers' CPU time on 32 cores | 163 |
| Pollers, and the launcher's portfolio | 31 |
| Idle cores, with the start and the kills' stalls | 31 |
| Verdicts after the last seal | 6 |

No full night ran on 32 cores after the removal. For a fifth of a night, the builds with and without those changes took 43.4 and 44.0 s.

## An attempt to repeat the night on 32 cores

At 5e8880ed, without the removed scheduling rule, the tape's generation and the night together exceeded the 480 s that they were given. That VM's cores ran for 4,144 s and waited 7,977 s for their server, so the attempt gives no figure.
