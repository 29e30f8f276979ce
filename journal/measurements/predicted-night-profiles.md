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
