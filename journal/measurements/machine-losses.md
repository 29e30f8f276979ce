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

## A tenth, late

At 46684ef7, 131 such machines without zones ran the night twice in a row. The second run lost 13 random machines at 81% of the tape, after 592 s.

| | Without a fault | With the loss |
|---|---|---|
| Command to last verdict | 690.5 s | **702.6 s, which is 1.8% more** |
| Last `live` or `sim` seal; last replay; last verdict, s | 686, 687, 690 | 697, 699, 702 |
| Verdicts; hash of all exports | Correct; `2d130e88b0b88ff9` | The same |

Three copies existed again after 28.8 s. One group was rebuilt, and again a second later, because its first new replica had gone to a lost machine that was not yet suspected. One strategy was recomputed.
The portfolio did not start again, no verdict was postponed, and the command ended 1 s after the last one. The two runs differed by about as much before the fault as after it.

Five `live` sessions restarted, and stalled for 3.8 s in the median and 11.2 s at most. In the 30 s after the loss, sessions on two other machines had gaps above 1.4 s, of up to 3.1 s. The longest gap of the run, 11.8 s, came 8 minutes before the fault.

This draw was lucky in one respect: [a restarted replay of a wide strategy](single-faults.md#a-late-loss) can cost more than a tenth, and none delayed this run.

## A zone

33 machines went at 46% of the tape, at 0e7c3a34 and on a second cluster, which ran no night without a fault. An export of the previous night, and then of this one's feed, ran beside it for a few minutes.

| | |
|---|---|
| Command to last verdict | **933 s**, with correct verdicts and the hashes of one machine |
| Groups rebuilt; three copies after | None; 80.1 s |
| Sessions that restarted | 106, which stalled for 26 s (`live`) and 17 s (`sim`) in the median, and 61 s at most |
| Other sessions | 1.3 s in the median, and 13 s at most |

Most feed groups were copying while a quarter of the sessions restored their books from them. A [later profile](single-faults.md#where-a-copys-time-goes) found the new replica's core to be the limit.

## A third

44 random machines went at 45 to 48% of the tape. Among them were all three of one feed group. The first attempt [ended with an error](../bugs/cluster/reader-of-a-lost-feed-group-ended-the-run.md), which no short run had shown.
The second, at 2340dc85 and on the second cluster, lost the same machine numbers:

| | |
|---|---|
| Command to last verdict | **1,235 s**, with correct verdicts and the hashes of one machine |
| Groups rebuilt; three copies after | 16, of which four had feed and one no survivor; 51.9 s |
| Strategies recomputed | 79 |
| The cluster's stall | About 100 s: 20 s until a group without a survivor is given up, and then the sequencer's second pass over the tape |
| Half, 90% and the last verdict | 695, 969 and 1,234 s |
| Why the last was last | The busiest `live` session had an extent in the group without a survivor, and repeated its morning: 733,578 commits instead of 494,000 |

Each extent exposes a session to one more group, and the busiest sessions move most. Keeping sessions out of the feed's groups, or copying a sealed extent onward, would lower that risk. Neither is built.

## One machine

The launcher's `longest_stall_ms` has no time, and the fault-free night's already had a median of 1.1 s and a maximum of 7.2 s. So a temporary patch made each `lomond node` log every gap in the progress of its `live` and `sim` sessions, which it
sees every 250 ms. The tables count the gaps above 1 s that began within 12 s of the fault, on other machines. Every machine is also a parent of the feed, because publishers lead its slices in turn.

On the full night at d1b6f446, the first third of the day saturates some machines. An export of the previous night ran beside it. The controller was on the launcher's machine.

| Fault | Machines with a gap, and the longest in s: before | After | Three copies after, s |
|---|---|---|---|
| A feed replica's machine is killed | 37; 6.0, for the sequencer | 13; 2.0 | 16.5 |
| Another is cut off | 6; 2.7 | 11; 2.6 | 33.1 |
| A third is paused for 10 s | 7; 1.8 | 13; 1.8 | 27.2 |
| Another worker is killed | 4; 1.2 | 5; 1.6 | 2.5 |
| Cut off | 3; 1.8 | 5; 1.8 | 3.4 |
| Paused for 10 s | 9; 1.5 | 5; 1.5 | 4.9 |
| Its packets are delayed by 50 ms | 5; 1.3 | 6; 1.3 | |
| The controller is paused for 6 s | 4; 1.0 | 1; 1.1 | |

The same few machines have most of these gaps before and after: their light sessions are hundreds of slices ahead, and wait for paced books. No fault stalled the cluster, as each did for about 5 s in the release.
What a fault adds are gaps of 1.3 to 1.8 s on the machines that copy a feed group or take over a session, also mostly of sessions that are far ahead. Slowing the copy would remove those, and delay the third copy, so it was left.

40 machines with 50 strategies, on a fifth of the tape at 2340dc85, are not saturated:

| Fault | Machines with a gap above 1 s | Longest, s |
|---|---|---|
| None, while the launcher's machine was busy with other work | 5 | 3.0 |
| A feed replica's machine is killed | 2, which had gaps before | 1.2 |
| Another is cut off | 1, likewise | 1.25 |
| A third is paused | 0 | |
| Another worker is cut off | 0 | |

In namespaces, `bench/machine_loss.py --workers 9 --scale 0.01 --strategies 18 --engines 4 --lose-node NODE --fault KIND` gives the launcher's figure, as the longest stall of any session that kept running. All hashes were equal.
Other jobs shared the cores, so the runs are in order of their time, which shows that load. Those of the controller had twice the tape.

| Fault | Run, s | Longest stall, s |
|---|---|---|
| The machine of `publisher-5` is cut off; paused | 9.5; 10.3 | 0.57; 0.90 |
| That of `journal-0` is paused | 12.4 | 0.55 |
| None | 28.1 | 1.3 |
| That of `journal-0` is cut off; killed | 28.1; 30.2 | 2.0; 1.3 |
| With twice the tape: none; the controller's is cut off; killed | | 1.3; 1.9; 2.0 |

**So these runs do not show the bound of 1 s;** [unsaturated machines do](single-faults.md). It held where the cores had room. On busy ones, gaps of 1 to 3 s occur with and without a fault, and a fault adds up to about 0.7 s to the longest.

## Replacing every worker

At one of 30 machines every 2.5 s, [a night of scale 0.03 had stalled for minutes](../decisions/lone-survivor.md#on-separate-machines). With [replacements](../decisions/changing-machines.md#rolling-replacement) and
cheaper catching up, at 2340dc85, the same night finished after 107 s. Its verdicts were correct, and its hash `2931151e0bf98eca` equals that of one machine. No machine was excluded, and nothing was recomputed.
138 sessions were handed over. Ten departures took the whole 20 s, and twelve took 0.3 s or less. Sessions that restarted stalled for up to 31 s.

23 verdicts were running on machines that left, so the launcher repeated them after the run, which took 10 s. Ten of 46 replica moves went to machines that had yet to leave, because a replacement was in another zone. It is now chosen within the zone.

At 46684ef7, 14 workers ran `night.py --scale 0.2 --seed 9102 --strategies 30 --engines 8 --hashes` with its three kills. From 20 s on, one joined every 9 s, and one got SIGTERM 3 s later.

| | Last verdict, s | Sessions handed over; moved by force | Departures that took the whole 20 s |
|---|---|---|---|
| No replacement, at 054a71de | 187 | | |
| All replaced, at 054a71de | 226 | 85; 103 | 2 |
| All replaced, at 46684ef7 | **223** | 64; 122 | 6 |

All three had correct verdicts and the hash `4261b8e743781096`. No machine was excluded, no group was rebuilt, and no verdict was postponed. The forced moves include all replays and checks.

## Memory

The workload of [one memory budget](../decisions/memory-budget.md#on-a-real-machine) ran again at 2340dc85 on a machine with 4 GB, in 155 s. Anonymous and shared memory peaked at 2,312 MiB, and at least 1,440 MiB stayed available.
