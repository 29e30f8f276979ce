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

## Independent hosts and handovers

Commit b090ef4 adds [hosts without a common window](../decisions/independent-hosts.md), [handovers](../decisions/session-moves.md) and [compact records](../decisions/compact-records.md). It alternated with 80d32ff, which is the design
of 5b9f063 with the profile, on another cluster of 131 small machines at scale 0.05 without kills. The probe took 1.61 ms for the median writer, and 1.15 and 2.25 ms for the best and worst tenth.
The last verdicts came after **76.7, 65.3 and 68.4 s, against 171.4, 164.5 and 159.8 s**, for the seeds 7611 to 7613. These are the profiles of the first, which is the worst for both:

| | 80d32ff | b090ef4 |
|---|---|---|
| Limit: 32,828 commits at the probe's median | 53 s | 53 s |
| `sim`: half, 90% and the last machine | 112, 112, 166 s | 39, 53, 63 s |
| `live` | 163, 163, 170 s | 37, 53, 74 s |
| Verdicts | Not recorded | 45, 56, 76 s |
| Cores until 90%: computing, sending, disk, waiting, stolen | 21, 1.4, 1.1, 69, 7% | 46, 2.5, 3.0, 39, 10% |
| The slowest session's round, p50 and p99 in us | 62, 4,348 | 48, 1,014 |
| Its quorum | 4,582, 25,840 | 1,446, 7,700 |
| Its wake-up | 117, 3,643 | 32, 906 |
| Its compute, commit, gateway, feed and fault, s | 16, 134, 18, 0.6, 0 | 7.5, 62, 1.0, 1.5, 1.9 |
| Why it was last | It had 22,638 commits on a machine with 37% stolen, and all waited for it | It had the most commits |
| Machines excluded; sessions restarted; handed over | 1; 18; 0 | 7; 36; 87 |
| CPU seconds: replicas; hosts; publishers; gateways and engines; workers | 454; 641; 187; 287; 407 | 628; 554; 136; 195; 396 |
| Network | 21.2 GB in 14.2 M packets | 17.5 GB in 10.7 M |

**What stands in the way.** The last session is now the one with the most steps. Its median commit, 1.6 ms, equals the probe's, but its mean is 2.07 ms, because 1% take over 9 ms. It spends 0.23 ms more per step
in computing or waiting for its core. Start-up and the last verdict add 4 s, which a full night amortizes. Neither bytes nor CPU time have been halved: every machine now flushes for two peers, and `live` and `sim` receive the feed on two machines.
A second instance on a replica's machine was not built. The earlier probe's 1.04 against 1.40 ms would take up to a quarter off the median, and whether it helps the tail is unknown.

## One machine

Commit 0ea631b alternated with 5b9f063 at scale 0.1 with seed 7621 and the kills: **57.7, 44.1 and 44.0 s against 69.4, 58.7 and 51.5 s**. The first pair had 19 to 36 s of steal time, and the others at most 2. The second run's profile:

| | |
|---|---|
| Limit | 24.9 s, for 797 CPU seconds |
| `live`; verdicts: half, 90%, last | 39.5, 39.8, 39.9 s; 42.0, 42.3, 43.7 s |
| Cores | Computing 75%, sending 8.5%, disk 0.1%, waiting 16% |
| Hops of all sessions, p50 and p99 in us | Round 32 and 293. Quorum 645 and 3,050. Flush 230 and 1,354. Wake-up 238 and 7,011 |
| The busiest session | 54,086 commits of 579 us, and 74 us each for the gateway |
| CPU seconds, with those of 5b9f063's quietest run | `live` workers 233 (206), `sim` workers 147 (122), replays 135 (140), gateways and engines 125 (202), replicas 74 (101), hosts 71 (73) |

Workers use 16% more CPU time than before, which is **not explained**. The compact encoding and moves between cores are candidates. The [profile's counters](../decisions/profile.md#cost) explain under 1%, if their memory is warm.
The verdicts take 4 s after the last `live` seal. [local-rounds](../decisions/local-rounds.md) has a full night.

## The full night on 131 small machines

**The question:** does the ratio of a twentieth hold for a whole day with its three kills, where start-up is amortized, the streams are twenty times as long and the machines' speeds drift?

One run of 704fc3c with seed 8101, a compressed tape and the three kills had correct verdicts. The probe took 1.52 ms for the median writer, and 1.09 and 2.11 ms for the best and worst tenth.

| | |
|---|---|
| Command to last verdict; limit | **1,096 s**; 783 s for 516,367 commits at the probe's median, so 1.40 times |
| Start-up; tape | 3.3 s; 99 s |
| Half, 90% and the last machine | `sim` 479, 911 and 1,037 s. `live` 561, 927 and 1,091 s. Verdicts 745, 958 and 1,095 s |
| Cores until 90% | Computing 48%, sending 2.5%, disk 2.5%, waiting 38%, stolen 8.6%. In the first 250 s, computing was 63% and stolen 11% |
| The last session's hops, p50 and p99 in us | Round 49 and 1,086. Quorum 1,403 and 7,924. Wake-up 42 and 1,035 |
| Its compute, commit, gateway, feed and fault, s | 124, 938, 16, 2, 11 |
| Why the last were last | They had the most commits. Ten sessions had 445,000 to 516,000, and waited for them for 880 to 963 s |
| Machines excluded; sessions restarted; handed over | 17; 107; 782 |
| CPU seconds | 36,400: replicas 10,550, hosts 12,300, workers 7,400, gateways and engines 3,650, publishers 2,270 |
| Network | 468 GB in 196 M packets |

The ratio held, but the twentieth had hidden three things:

- **Light sessions race ahead and saturate the machines.** After 250 s, 38% of all commits were done, while the slowest sessions had made about 80,000 each, at 2.7 ms. A step of the busiest took 2.3 ms in the first 555 s, and 1.8 ms afterwards.
- **A handover costs more as the day grows,** because its successor reads the feed from the start. That is probably why bytes and CPU time exceed those of 5b9f063, although they were lower at a twentieth.
- **Progress stood still for up to 140 s,** because some successor always reported from 0. The status also named a broken link for 11 minutes, while that link carried traffic.

## The full night on 500 small machines

**The question:** does the night meet 900 s when each busy session can have a machine and peers of its own, and do start-up, the control plane and the feed's tree hold at that size? A twentieth hid the costs that grow with the day.

One run of 80adf3f1 on 499 workers, with seed 8103, a compressed tape and the three kills, had correct verdicts. The probe took 1.76 ms for the median writer, and 1.41 and 2.19 ms for the best and worst tenth.

| | |
|---|---|
| Command to last verdict; limit | **967 s**; 909 s for 516,673 commits at the probe's median, so 1.06 times. At the best tenth's, it is 729 s |
| Start-up: half, 90%, last; tape | 2.3, 2.4 and 6.6 s; 130 s |
| Half, 90% and the last machine | `sim` 280, 749 and 941 s. `live` 244, 718 and 961 s. Verdicts 354, 773 and 966 s |
| Cores until 90% | Computing 27%, sending 1%, disk 2.4%, waiting 66%, stolen 3.4% |
| The last session's hops, p50 and p99 in us | Round 63 and 1,290. Quorum 1,494 and 4,863. Wake-up 26 and 646 |
| Its compute, commit, gateway, feed and fault, s | 143, 789, 8, 2, 17. Only 50 s of the first were its own CPU time |
| Why the last were last | They had the most commits. The last had 482,774, and shared its machine, whose sessions made 604,621 |
| Machines excluded; sessions restarted; handed over | 127; 527; 353 |
| CPU seconds | 51,400: replicas 18,800, hosts 16,300, workers 8,000, gateways and engines 4,800, publishers 3,200. Tunnels and the rest took 68,800 |
| Network | 330 GB in 214 M packets, of which publishers forwarded 224 GB |

The ratio is under the target of 1.3, because the balancer finds machines that are better than the median. The 900 s are missed. This cluster's median commit was 16% slower than that of the 131 machines above. What the run exposed:

- **The controller was [saturated](../bugs/cluster/low-disks-saturated-the-controller.md)** from about 125 s on, and changed three times. It excluded 28 machines for their round trips. At about 700 s, 69 machines counted as silent at once
  and returned within seconds, which moved 72 replicas. Whether that was the controller, a relay or the network is not known.
- **Busy sessions still share machines** while two thirds of the cluster wait. The last one waited 0.19 ms per step for its core, which is 93 s. Most of that [overlapped its quorums](../decisions/group-balancing.md#problem).
- **The launcher had 3.8 GB** after 510 s, which a 4 GB machine could not give it. The portfolio's follower is the likely cause.
- **Progress showed 0% for the first 50 s,** while the busy sessions advanced. A host with only a late starter reported nothing until the sequencer had reached 11:07. Such a host now counts only once the others pass its start.
- The last tenth of the progress takes about 10 s, so the estimate of the remaining time is 90 s too long.

## The full night on 250 small machines

**The questions:** does the night meet 900 s once the busiest sessions get [fast machines with quiet peers](../decisions/group-balancing.md), and are its exports those of one machine?

4f52decc ran on 249 workers, with seed 8301, a compressed tape and the three kills. Its verdicts were correct, and **all 33 export hashes equalled those of one machine**. The virtual network had 443 to 479 machines, of which the others
ran other loads, and at that size it can delay the first packet to a peer. This cluster's median commit was 28% faster than that of the 500 machines above, so the two times do not show the balancer's gain.

01e6069b ran on the same machines 37 minutes later, with seed 8302 and a cluster file whose only role is the sequencer's. Its verdicts were correct too, and its hash of all exports, `5f23fde6787a16de`, is that of one machine. Each probe ran just before its night, while the agents started.

| | Seed 8301 | Seed 8302 |
|---|---|---|
| Command to last verdict | **705 s** | **719 s** |
| Probe: best tenth, median and worst tenth of the writers, ms | 1.12, 1.28, 1.93 | 1.28, 1.68, 2.77 |
| Limit: the busiest session's commits at the probe's median | 636 s for 499,002, so 1.11 times | 825 s for 491,864, so 0.87 times. At the best tenth's, it is 629 s |
| Start-up: half, 90%, last; tape, s | 1.7, 2.7, 3.5; 83 | 2.0, 3.0, 3.9; 81 |
| `sim`: half, 90% and the last machine, s | 407, 590, 700 | 417, 625, 715 |
| `live` | 337, 590, 693 | 341, 620, 708 |
| Verdicts | 403, 599, 704 | 380, 628, 718 |
| Cores until 90%: computing, sending, disk, waiting, stolen | 43, 1.8, 3.0, 48, 4.6% | 39, 1.7, 2.9, 51, 5.6% |
| The last session's round, p50 and p99 in us | 9, 982 | 27, 1,304 |
| Its quorum | 1,108, 7,122 | 1,448, 5,950 |
| Its wake-up | 12, 566 | 45, 616 |
| Its compute, commit, gateway, feed and fault, s | 59, 637, 0, 2.5, 0.1 | 47, 665, 0, 0.8, 0.6 |
| Why the last were last | The last had 451,418 commits, on a machine that also received 5.6 GB and computed for 72% of the time. The next two had the most commits | The last three had 324,000 to 371,000 commits on ordinary machines. The busiest, with 1.32 ms per commit, ended before them |
| Machines excluded; sessions restarted; handed over | 2; 4; 585 | 7; 3; 658 |
| CPU seconds: replicas; hosts; workers; gateways and engines; publishers | 11,500; 12,700; 6,900; 4,600; 2,500. Tunnels and the rest took 35,700 | 11,000; 12,200; 7,000; 4,400; 2,100. Tunnels and the rest took 33,600 |
| Network | 311 GB in 161 M packets | 292 GB in 142 M packets |
| The launcher's peak memory | 1.5 GiB | 1.2 GiB |

**What stands in the way.** With seed 8301, the busiest session's step takes 1.39 ms, of which its commit is 1.34, so all else is 4% of the night. Its commit is within 5% of the idle probe's median, but 19% above the best tenth's. A machine's
quorum drifts: its correlation after 60 s is 0.47. Only fewer commits, which predictors give, or a commit without a round trip would gain more than that.
A [secondary instance](../decisions/secondary-instance.md#again-with-quiet-peers) gained 2.5%.

The estimate of the remaining time was within 35 s of the truth from 160 s on.

## The full night on 499 small machines again

**The questions:** is the night no slower on 499 machines than on 249, now that the controller is not saturated and busy sessions get fast groups? Do machines still fall silent together?
What does a typical machine's core spend its time on?

One run of c61c2e72 on 499 workers, with seed 8302, a compressed tape, the three kills and no role but the sequencer's, had correct verdicts and **the export hashes of one machine**. The probe ran a minute before it, and took 1.43 ms for the median writer,
and 1.20 and 2.03 ms for the best and worst tenth. `perf` sampled 25 of the machines twice, for 10 s.

| | |
|---|---|
| Command to last verdict; limit | **680 s**, against 719 s for this seed on 249 other machines; 701 s for 491,868 commits at the probe's median, and 590 s at the best tenth's |
| Start-up: half, 90%, last; tape | 2.6, 2.9 and 5.3 s; 65 s |
| Half, 90% and the last machine | `sim` 298, 547 and 649 s. `live` 235, 537 and 675 s. Verdicts 312, 557 and 679 s |
| Cores until 90% | Computing 29%, sending 1.1%, disk 2.7%, waiting 64%, stolen 3.4% |
| The last session's hops, p50 and p99 in us | Round 43 and 444. Quorum 1,229 and 2,915. Wake-up 14 and 271 |
| Its compute, commit, gateway, feed and fault, s | 99, 568, 4.1, 0.6, 0.7 |
| Why the last were last | They had the most commits: 456,000 to 492,000 |
| Machines excluded; sessions restarted; handed over | 8; 18; 577 |
| CPU seconds | 40,900: replicas 14,900, hosts 12,500, workers 6,700, gateways and engines 4,200, publishers 2,500. Tunnels and the rest took 48,800 |
| Rounds; log writes | 59.8 M for 68.5 M commits; 123 M |
| Network | 312 GB in 187 M packets, of which publishers forwarded 219 GB |
| The launcher | 1.3 GiB at its peak, and 1,014 connections at the end |

No machine fell silent, and the controller never changed. Six exclusions were for broken links, four of them in the first 10 s, and the virtual network's own monitor listed links of most of those machines as silent.
So the earlier silence of 69 machines did not recur once the controller was not saturated, but its cause is not proven.

### What the cores do

Percent of all samples of those 25 machines.

| Threads | After 45 s | After 180 s |
|---|---|---|
| Idle | 41.6 | 62.5 |
| The tunnel, and the kernel's threads for it and for the disk | 16.0 | 13.1 |
| Replicas | 8.5 | 7.8 |
| Relays | 2.8 | 2.8 |
| Hosts' books; their main loops | 9.0; 1.1 | 3.0; 0.5 |
| Gateways, with their books | 5.5 | 2.8 |
| `live` and `sim` workers; replays and audits | 4.8; 1.4 | 3.1; 0.9 |
| Publishers | 4.3 | 1.2 |
| Agents | 3.8 | 0.9 |

Rounds are thus two thirds of the steady work: the tunnel, the replicas and the relays. No function of theirs is large. A log write costs its replica 120 us, of which 26 are the notification of the virtual device,
and a round costs its relay 100 us in three or four wake-ups. The agents' early peak is the configuration's versions for the first handovers.

### The waits for gateways

`live` sessions waited 3,180 s for gateways, against 820 s at 80adf3f1. The wait has only moved. A session with few steps no longer makes its host build the index, so the host is now faster than the gateway's copy, which does build it.

| Seconds of waiting for the gateway; for the feed | 80adf3f1, seed 8103 | c61c2e72, seed 8302 |
|---|---|---|
| The 14 baskets and indices | 64; 2,220 | 2,070; 300 |
| Momentum, pairs and TWAP | 229; 7,503 | 700; 2,870 |
| Quoters and cancellers | 365; 547 | 258; 326 |
| Both waits of all of those | 10,930 | 6,520 |

The sessions that the night waits for lose about 1 s for each handover, and nothing else. So nothing was changed. A request whose slice the copy has not built yet first goes to its engine, which does not hold it. Those were 860,000 requests, or 1% of the packets.

## The full night with colocated paths

**The questions:** does a full night on 131 machines send at most 217 GB once [a strategy's paths share a machine](../decisions/colocated-paths.md), and is it as fast as before? What does it cost on a larger cluster?

46684ef7 ran once on each of two disjoint sets of machines, with seed 8301, a compressed tape, the three kills and no role but the sequencer's. Both had correct verdicts and **the export hashes of one machine**.
The virtual network had about 450 machines, of which the others ran other loads, and at that size it can delay the first packet to a peer. Each probe ran about 5 minutes before its night, the second on only 60 of the machines.
That commit also has a tenth fewer commits in the busiest session than e8846b8c, whose night took 867 s on other machines. So these times do not show the placement's gain.

| | 131 machines | 307 machines |
|---|---|---|
| Command to last verdict | **691 s** | **596 s** |
| Probe: best tenth, median and worst tenth of the writers, ms | 1.06, 1.23, 1.58 | 1.02, 1.19, 1.72 |
| Limit: 449,063 commits at the probe's median | 551 s, so 1.25 times | 534 s, so 1.12 times |
| Start-up: half, 90%, last; tape, s | 2.0, 2.6, 3.0; 66 | 2.3, 2.5, 3.8; 84 |
| `sim`: half, 90% and the last machine, s | 524, 626, 662 | 240, 477, 593 |
| `live` | 524, 645, 686 | 236, 485, 582 |
| Verdicts | 517, 643, 690 | 230, 475, 595 |
| Cores until 90%: computing, sending, disk, waiting, stolen | 53, 2.6, 2.4, 37, 4.5% | 37, 1.7, 2.4, 57, 2.1% |
| The last session's round, p50 and p99 in us | 35, 1,024 | 10, 216 |
| Its quorum | 1,273, 3,944 | 1,180, 2,440 |
| Its wake-up | 14, 429 | 16, 254 |
| Its compute, commit, gateway, feed and fault, s | 89, 590, 4.5, 0.5, 0.2 | 51, 538, 0, 1.8, 0.1 |
| Why the last were last | They had the most commits. Both peers of the last had 625,000 of their own | They had the most commits |
| The longest stall of a `live` session: median, p99, maximum, s | 1.1, 5.7, 5.9 | 1.0, 6.6, 9.1 |
| Machines excluded; sessions restarted; handed over | 1; 1; 378 | 1; 0; 320 |
| Rounds; log writes, for 68.8 M commits | 32.8 M; 68 M | 44.0 M; 92 M |
| Nodes' CPU seconds | **30,500** | 34,200 |
| Replicas; hosts, of which books; workers; gateways and engines; publishers | 7,400; 10,400, 5,100; 6,600; 4,100; 1,800 | 10,000; 11,500, 4,900; 6,300; 4,300; 1,900 |
| Tunnels and the rest | 20,600 | 29,400 |
| Network; of which publishers forwarded | **233 GB** in 105 M packets; 152 GB | 241 GB in 136 M; 160 GB |
| The launcher's peak memory | 814 MiB | 851 MiB |

The bytes now hardly follow the cluster's size: 249 machines had sent 311 GB for this seed. **Both halves are still missed,** which are 217 GB and 15,600 CPU seconds on 131 machines.

| Target | What stands in the way |
|---|---|
| CPU time | Workers, books, gateways, engines and publishers take 17,600 s without any round. Replicas and relays take most of the other 12,900, at two log writes per round. [Three designs](../decisions/colocated-paths.md#built-and-removed) against those gained 2% together |
| Bytes | Publishers forward 28 copies of the feed, where the first placement needs about 12 and the leaders and engines about 3. Each handover repeats the day so far, and the replays that stay behind need the feed again. Replays still followed 72 M records through a replica |

**Wrong guess:** that the 15% which short nights saved on such dense machines would carry over. The full night sent only 2% less than that of e8846b8c. The cause is not isolated. One machine received 7.4 GB, which is more than the whole feed,
while no worker of the 307 received over 4.1. So the hosts of one machine probably drift further apart than its publisher's 256 MiB cover, which a short tape cannot show. Keeping a `sim` host that is ahead within that distance of its `live` host is not built.
