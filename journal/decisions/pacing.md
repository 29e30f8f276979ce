# Pacing the work that the run does not wait for

## Problem

The full night on 131 one-core machines took 1,096 s at 704fc3c, which is 1.40 times its busiest session's steps at the probe's median. That session's median commit was 1.58 ms, its mean 1.84 and its p99 9.0.
It lost another 0.24 ms per step on its own core, where it used 0.075 ms. Earlier attempts at the tail, with priorities and paced forwarding, [had changed nothing](../measurements/small-machines.md).

## The cause of the tail

Kernel traces of 1.5 s from five machines of that night showed no long waits in the run queue. They showed **gaps without any event, of 13 to 27 ms, exactly 100 ms apart**, on the machines that were building books.
The host limits each virtual machine to one core's worth of CPU time per 100 ms, and that includes the threads of its disk and network. A guest that never idles exceeds it, and is suspended whole. A container with a CPU limit behaves alike.

| Busy share of a machine in 5 s | Samples | Median steal time |
|---|---|---|
| 30 to 40% | 7 | 2% |
| 50 to 60% | 42 | 5% |
| 60 to 70% | 59 | 6% |
| 70 to 80% | 55 | 10% |
| Above 80% | 24 | 17% |

So no priority can help, and a poller would hurt. The machine has to idle. Three other findings:

- **A packet costs about 0.1 ms at each end**, in the tunnel. Tunnel and kernel workers took 27% of a core, which is more than replicas, relay, workers and gateways together.
- **Steal time does not last.** A machine's share in 5 s had a correlation of 0.21 with its share in the run so far. The balancer acted on 5 s, and made 623 handovers in 525 s. Each follower read the feed from the start, and the
  busiest sessions lost about 10 s in pauses. A machine's mean quorum in one short night had a correlation of 0.24 to 0.59 with that in another.
- **Each session that shares the rounds** of a machine's busiest one adds 0.18 ms to that one's step, and each peer that has rounds of its own 0.07 ms. These are regressions within machines, over periods of 1.5 s.

## Design

The controller publishes one number: the position from which a session is *ahead*. Positions need no forecast, and correct themselves, because a session that is slowed too much stops being ahead.

| Option | Decision |
|---|---|
| A common window again, only wider | Rejected without code: hosts at its front stop whenever the slowest stalls |
| Pace by estimated remaining steps | Rejected without code: the estimate is at its worst on the news night, and a paced session's measured time feeds back into it |
| Pace all bulk work while the machine has commits | Rejected without code: it would slow a run whose slowest host is bound by its books |
| **Pace the books that are ahead or prefetched**, from one budget per machine | Built |
| The same on every machine | In fffd91f. On 7 namespace machines, a news night without orders took 23.5 and 16.1 s instead of 17.4 and 11.9: hosts that would have news later could not build up a lead. Only the groups of slow sessions that wait for commits are paced now, and that night takes as long as without pacing |
| **One peer for rounds that are ahead** | Built. [stream-extents](stream-extents.md) had asked for it |
| **Sessions far ahead of one that sets the pace compute during its next round** | Built. Without that condition, six equally busy sessions of a simulation needed 1.4 times the messages that its test allows |
| **Averages over a fifth of the run so far, and the follower's work in the prediction** | Built |
| **A slow machine keeps what is ahead, and replays that keep up** | Built. That night had 8 exclusions in 525 s, which restarted 77 replays and checks |

**Wrong guess:** that the averages should weigh each slice equally. A session that turns busy then has few recent slices against many old ones, and the simulated shift of load took over 20 s to show. They weigh each second.

## Measurements

Three clusters of 43 one-core VMs and a 6-core launcher ran `bench/night.py --scale 0.043 --seed 8201 --strategies 100 --engines 13 --no-kills`, each with the first three builds in another order. Every verdict was correct.
*Suspended* is the share of periods of 1.5 s in which a machine's busiest session had a p99 above 10 ms.

| Build | Last verdict, s | Commit of the ten busiest, us | Quorum p99, ms | Suspended | Machines' CPU, s | Packets, M | GB | Handovers |
|---|---|---|---|---|---|---|---|---|
| 704fc3c | 44.2, 46.2, 44.8 | 1,987 | 12.6 | 49% | 1,112 | 2.89 | 5.1 | 42 |
| The new balancer, and one peer if ahead | 45.1, 45.0, 48.8 | 1,934 | 10.3 | 35% | 1,013 | 2.22 | 4.4 | 23 |
| Also paced books | 47.0, 49.2, 42.9 | 1,918 | 9.4 | 28% | 990 | 2.12 | 4.4 | 22 |
| That with both peers always; one run | 48.5 | 2,040 | 12.1 | | 1,112 | 2.65 | 4.3 | 23 |
| That with a target of 50% instead of 65%; one run | 45.5 | 1,901 | 10.5 | | 1,014 | 2.14 | 4.6 | 25 |
| That without balancing; one run | 60.2 | 2,288 | 7.6 | | 1,045 | 2.17 | 4.0 | 0 |

These short nights **did not end sooner**. The tail and the costs fell, but the busiest sessions had already been on the best machines, and the first 7 s, in which the tape is journalled, are a sixth of such a run.

One further run on each cluster, without balancing, changed between variants every 1.5 s. The cells are the step of each machine's busiest session, relative to the mean of the periods around it, with a standard error of 0.006:

| Variant | Step | Decision |
|---|---|---|
| None | 0.989 | |
| No round waits for the sessions that committed with it | 0.947 | Built only for sessions far ahead, where it adds no round |
| Workers preempt when they wake | 0.965 | Not built: it speeds up the same turns |
| Bulk threads in the idle class | 0.976 | Rejected, as before |
| One peer always | 1.000 | |
| The real-time class for relays, replicas, gateways and workers | 1.030 | Rejected: they then delay the tunnel |
| Both peers always | 1.035 | Replaced |

### With deferred turns, and on the news night

Three other such clusters had 2.5 times the steal time. The build had the deferred turns, and paced only the groups of slow sessions. In periods of 1.5 s, with every machine's busiest session treated as setting the pace, and a standard error of 0.009:

| Variant | Step | Its own turn and hold, us |
|---|---|---|
| No deferred turns | 1.041 | 382 |
| **Deferred turns** | 0.943 | 226 |
| Also no hold at all; bulk threads in the idle class | 0.978; 0.963 | 238; 226 |
| Also workers that preempt; bulk time slices of 0.2 ms | 1.028; 1.016 | 222; 256 |

Whole runs had paced books, one peer if ahead and deferred turns all on or all off, once each on each cluster, with the new balancer in both. Every verdict was correct.

| Night | Last verdict, s: on; off | Commit of the ten busiest, us | Quorum p99, ms | Packets, M |
|---|---|---|---|---|
| Reference, scale 0.043, seed 8202 | 70.3, 75.9, 52.9; 62.8, 62.0, 62.7 | 2,360; 2,358 | 14.0; 16.6 | 2.20; 2.54 |
| News, scale 0.03, seed 8203 | 69.9, 71.5, 61.7; 74.7, 83.0, 69.8 | 2,055; 2,211 | 14.5; 15.9 | 2.53; 2.87 |

**The reference night was slower in two of three pairs.** Both ended with sessions that stayed on a machine with over 20% steal time, 21 and 12 s after 90% of the machines had finished. The likely cause is a **wrong guess: that a session's time
outside its quorums is its own.** A deferred session waits for every second round, which the balancer took for computation that a follower could not catch up with. It now subtracts the measured waits. That fix has a test, and has not run on a cluster.

## Not built

- No full night has run with these changes, no sparse cluster, and no measurement of the stalls after a lost machine.
- A session whose two peers are slow leaves only by a handover, once its machine's mean quorum shows it. No session is moved off a peer, which would gain less than a move's 4%.
- The balancer still charges a slow session 0.2 ms for each step of a deferred one.
- After a handover in the full night, a `live` session waited 2 to 5 s for its gateway, which restores its books only at the login.
- Followers, the restore of a gateway's books, and the replicas of the feed are not paced.
- Multicast runs are not paced, because a sleeping host would lose packets.
