# A commit beside a local replica, and streams that change their group

## Problem

On 131 one-core machines, the busiest session's 505,000 serial commits took 3.49 ms each. A commit waited for the slower of two remote replicas, in a group that was fixed for the run
([small-machines](../measurements/small-machines.md)). A probe with 43 writers and only the flushes and packets gave these means for the median writer, and for the worst tenth:

| Quorum | Median, ms | Worst tenth, ms |
|---|---|---|
| The local disk and one fixed peer | 1.59 | 2.83 |
| The local disk and the first of two peers | 1.40 | 2.14 |
| The same, with the two nearest peers | 1.48 | 2.17 |

So a session needs a replica on its machine, and must ask both peers. Sessions move, after faults and to balance the load, so the replica has to follow them.

## Options

| Option | A moved session is local again after | Copies | Protocol |
|---|---|---|---|
| A group for each host, whose replica moves with it | A copy of the group's history, which averages 400 MB with 44 groups | Two during the copy | None new. But sessions of one host move to different machines, so it would need a group for each session: 1,800 replica processes |
| BookKeeper's chain, with any three machines for each part and the chain in a metadata store | Two commits | Always three | The controller keeps no durable state, so the store would be new, and on the path of every reader. Each replica would gossip with, and recover from, many peers |
| **A chain of extents in fixed groups, linked by their seals** | One more commit | Always three | A seal can name a successor. Replicas, recovery and the controller do not change |

The third was built. Azure Storage's term *extent* is used, because the storage layer already has segments.

### How many groups

The first proposal gave each machine a group of its own, so that each machine has three replicas. Disjoint triples also give each machine a local replica and two peers.
The figures are calculated, for the loss of a random tenth of 500 machines:

| Layout | Replica processes | Groups that lose two copies | Chance that one loses all three | Other local groups |
|---|---|---|---|---|
| A group for each machine | 1,500 | 14 | 39% | Two |
| Disjoint triples | 500 | 4.7 | 15% | None |

Triples are the default. Their three writers also share each flush. A session with a lost peer then has no other local group, and stays: it no longer waits for that peer, which costs it the
13% between the probe's first two rows until the controller has replaced the replica. A remote group would cost more.

## On separate machines

**The questions:** does the second peer pay for its packets, and does a group for each machine beat triples?

36 one-core VMs and a launcher with 4 cores ran `bench/night.py --scale 0.015 --seed 7521 --strategies 80 --engines 11 --no-kills`, with 500,000 resting orders, in the order of the rows. That has the sessions per
machine of a night on 131. The build was d17ee6b with a temporary switch. Every verdict was correct. With all 36 writing at once, the probe's median writer had a median of 1.88 ms and a mean of 2.1 ms.

| Variant | Last verdict, s | Quorum p50, ms | Commit p99, ms | Mean wait per commit, ms | Packets, M | Replicas' CPU, s |
|---|---|---|---|---|---|---|
| Both peers; 16 groups. `perf` ran on six machines | 47.4 | 2.25 | 21.3 | 3.54 | 1.08 | 79 |
| One peer, and batches to the other | 32.7 | 2.34 | 16.8 | 3.41 | 0.81 | 66 |
| Both peers; 36 groups | 37.1 | 2.16 | 23.5 | 3.42 | 1.38 | 94 |
| Both peers; 16 groups | 29.1 | 1.94 | 19.8 | 3.05 | 1.06 | 70 |
| One peer | 34.3 | 2.21 | 15.5 | 3.19 | 0.81 | 65 |
| Both peers; 16 groups | 33.0 | 2.07 | 18.3 | 3.14 | 1.07 | 72 |
| Release 5b9f063, with 3 remote groups | 43.9 | | | | 1.30 | 45 |

The busiest session's commits took 2.6 to 3.2 ms with both peers, 2.6 to 3.4 with one, and 4.5 in the release. Steal time was 87 to 176 s a run, and explains more of the differences between runs than the variants do.

- **The second peer** costs 31% more packets and 9% more of the replicas' CPU time. Without the disturbed first run, it lowers the median quorum by 12% and the mean wait by 6%, and raises the p99. It stays on for every
  round, because a relay cannot tell whether its sessions are the run's slowest. Sessions that are known to be ahead of the whole run should use batches; that needs their rank from the controller.
- **A group for each machine** costs another 30% in packets and CPU time, mostly for gossip and unshared flushes, and gained nothing in its one run.
- **The median quorum is within 1.03 to 1.2 times the probe's.** What remains is the tail: the slowest sessions were on machines with over 30% steal time, where even the local hops have a p99 of 4 to 5 ms.
- **A second instance of each session** on a peer, which the probe puts at 1.04 against 1.40 ms, was therefore not built. It shortens the median, but doubles the computation on the machines whose queues make the tail, and its commit
  needs one particular peer. It should be tried when the busiest sessions have machines to themselves and their mean is near their median. It [was tried later](secondary-instance.md).

## Holes in the first proposal

It was: commit a forwarding record, and then open the next part.

| Hole | Remedy |
|---|---|
| The target may have lost its quorum, unnoticed because nobody used it. The committed link would then stall a healthy stream | The writer first creates the extent on all three new replicas. That also takes the connections and two round trips out of the session's wait |
| The old writer and a successor would race for the new extent, and the old one could outbid the other | It owns the extent before anyone can know its name |
| A link on one replica can be replaced by a later takeover. With numbered parts, a second move would reuse the name with another first record | Each attempt has a random name. Writers follow only a committed link |
| A reader of files takes a lone seal for committed, and would prove the end of a stream from an empty extent | An empty extent after a link proves no end |
| Every successor needs a quorum of every former group | One replica that knows the link to be committed is enough |
| A flapping replica would grow the chain without bound | The interval doubles to 64 s, so a writer adds about one extent a minute at most |
| A record in the stream as the link would need an escape, and a read of the last record by each writer and each look for the seal | The link is the value of the seal, in the byte that was `is_sealed` |

Continuing the indices and the digest in the new extent would have spared the clients a translation. It was rejected, because storage, transfers and salvage all assume that a log starts at 0.

Invariant: the new replicas acknowledge no record until the link is committed, which ends the old extent on a quorum, where every successor and reader finds it. The old replicas keep their files.
Collection follows the links and stores one plain stream. Retention deletes whole runs, and needs no change.

## Checks

`tests/model/stream_move.pml` has three writers and three planted bugs. The simulation moves streams 1,082 times in 60 seeds, under all faults of the fault model, and finds `append_before_link_commit` at seed 2.
**Wrong guess:** that it would also find `follow_uncommitted_link`. A thousand seeds did not, because the link must stay on one replica through two takeovers. That case has a scripted scenario.

## Not built

- A session whose two peers are both slow does not leave for a remote group.
- A machine that joins a running run has no replica, until the controller moves one there.
- Checkpoint and state streams stay in their first group.
