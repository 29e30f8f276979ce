# Machine losses on full nights

**The questions for separate machines:** what do the loss of a tenth, a zone and a third cost in the middle of a full night, where successors have half a day to repeat and a feed group has gigabytes to copy?
Does one lost machine stall sessions elsewhere? Does a run survive the replacement of every worker? Runs of a minute had hidden [costs that grow with the day](night-profiles.md).

131 one-core machines in four zones and a launcher with 8 cores ran `bench/night.py --scale 1 --seed 8301 --compress-tape`, with its three kills and no predictors. A partition cut off the lost machines at once, for good.
Each figure is one run. The probe took 1.27 ms for the median writer, and 1.08 and 1.83 ms for the best and worst tenth.

## Without a fault

Commit e8846b8c. Every verdict was correct.

| | |
|---|---|
| Command to last verdict; limit | **867 s**; 627 s for 494,109 commits at the probe's median, so 1.38 times |
| Start-up; tape | 2.6 s; 106 s |
| Half, 90% and the last machine | `sim` 571, 756 and 860 s. `live` 511, 759 and 840 s. Verdicts 668, 786 and 866 s |
| Cores until 90% | Computing 51%, sending 2.3%, disk 2.6%, waiting 38%, stolen 5.6% |
| The last session's hops, p50 and p99 in us | Round 19 and 1,126. Quorum 1,259 and 5,404. Wake-up 28 and 705 |
| Its compute, commit, gateway, feed and fault, s | 74, 782, 0, 1, 1. Only 29 s of the first were its own CPU time |
| Why the last were last | They had the most commits: 492,390 and 447,544, and they ended on one machine |
| CPU seconds | 34,200: replicas 8,900, hosts 11,500, workers 7,600, gateways and engines 4,000, publishers 2,100. Tunnels and the rest took 26,100 |
| Network | 237 GB in 114 M packets |

## A tenth

A fifth of the night came first, and lost 13 machines at 52%. Its last verdict came after 190 s, but the command ended after 226 s: the portfolio's analysis refused any session that had been recomputed, and started again after the run.
That check predated the analysis's restart at each rebuild, and is gone.

The full night, on the machines of the run above and with 607752b5's changes, lost 13 other random machines at 46%. That was a bad draw: three groups lost two disks each, one of them with an eighth of the feed.

| | |
|---|---|
| Command to last verdict | **884.8 s against 867.2 s, which is 2% more.** The limit is 10% |
| Verdicts and exports | Correct. The hash of all exports, `2d130e88b0b88ff9`, equals that of one machine |
| Three copies after | 41.6 s. Two new replicas copied the feed group from one survivor |
| Sessions that restarted | 24 of `live` and `sim`, which stalled for 6.9 s in the median and 22 s at most. Three strategies were recomputed |
| Other sessions | They stalled for 4.9 s at most. The longest stalls were on the survivors of rebuilt groups, which commit nothing until the copies are complete |
| Replays that restarted | Up to 100 s to repeat the day, which delayed no last verdict |

The cost is small because half of the machines finish at 60% of the time anyway. The two nights differed by about as much before the fault.

The lost replicas went to the machine with the least planned load, so three machines each copied two groups at once. A copying replica now counts as a machine's mean load, and a finished host as none. That has no measurement of its own.
