# A secondary instance of the slowest sessions

**Built in 6f34b063, and removed in 96060062.** It shortened a step by 23%, but a quarter of a night by only 5% on average. The bar was 15%.

## Problem

The [full night](../measurements/night-profiles.md) on 131 small machines took 1,096 s. Its last session had 510,000 steps, each with a commit of 1.84 ms, which is mostly one round trip. If a second instance of the session on a peer computes and
flushes the same next record, the two machines need only one-way messages. An earlier probe took 1.04 instead of 1.40 ms that way, without computation, other load or a fallback.

**The questions for separate machines:** what remains of that with those three, and does the night end sooner?

## Probe

`secondary_commit.cpp`, which 6f34b063 has in `journal/measurements`, ran on 129 one-core VMs in triples, and changed variant every 100 steps. A step computed for 0.2 ms. With *load*, both peers also wrote their own commits.
The cells are the median writer's mean step and p99, in ms.

| Variant | Idle peers | With load |
|---|---|---|
| The local disk and the first of two peers, as in the product | 1.84; 3.7 | 2.05; 4.9 |
| A secondary, and no third replica | 1.37; 4.2 | 1.76; 8.4 |
| A secondary beside the ordinary quorum, with a separate notice of the local flush | 1.38; 3.3 | 1.77; 4.9 |
| **The same, but the record travels to the secondary with that notice** | **1.34; 3.1** | **1.69; 5.1** |
| A secondary on both peers | 1.24; 3.1 | 1.52; 4.8 |

That is 27 and 18%, so it was built. The last row was not: if the writer's disk is lost and the two secondaries differ, nothing shows which of their records was used.

## Design

The secondary's record is a *proposal*. A record is *saved*, and the session continues, once one replica has flushed it and another an equal proposal. `docs/internals/journal.md` at 6f34b063 has the rules.

| Question | Rejected without code | Built |
|---|---|---|
| Where is the proposal stored? | In the log, under the writer's epoch: two logs of one epoch could then differ. In a stream of its own: a takeover would need the same quorum for both | In the stream's state. A position is (epoch, length, grant), so a record outranks a proposal, and recovery and takeovers carry it by their existing comparisons |
| What does a successor do with it? | Discard it unless it is confirmed: only the lost machine may know that | It commits it as its first record, as it would an uncommitted tail. A secondary proposes no halt and no end |
| Who learns of the early save? | Replicas and readers: a takeover could then truncate a log below its commit length | Only the two instances |
| Two secondaries at once | | The writer grants one replica at a time, and the next only after its saved records are committed |
| Equal bytes after a restart or move of the writer | Making the forecast policy and the encoding's context functions of the stream | A writer marks its first record. The secondary recovers up to the last mark, and then runs the same code from the same state |
| `live` | A second gateway, engine copy and packet feed | The journal's feed and the venue library. The writer still delivers only what its sockets gave it |
| A nondeterministic strategy | Detecting it beforehand | The secondary ends at the first different record. Its files are discarded |

The Spin model came before the code: 971,874 states, and seven planted bugs. It has a rule that is easy to miss: a partial copy must not take a new epoch without the proposal which that epoch adopted.
The simulation passed 1,500 seeds with 28,231 early saves and 1,989 adopted proposals, and scripted scenarios caught four planted bugs. The random seeds caught only one of the three that were tried on them.

## In the product

All runs are `bench/night.py --no-kills` on one-core VMs, with 0.55 to 0.67 strategies per machine, as a night on about 500 has. Every verdict was correct.

One run on 60 machines changed the variant every 0.3 s for the sessions that had a secondary. Their mean step took **1.84 ms without it, 1.47 with a separate notice, and 1.42 with one message**.
The secondary also computed during the periods without it, which favours it a little.

| Machines; scale | Policy | Last verdict with secondaries, s | Without, s |
|---|---|---|---|
| 90; 0.06 | From the first measurement, with the balancer before [pacing](pacing.md) | 48.1 | 51.3 |
| 90; 0.18 | The same | 167.1 | 163.1 |
| 60; 0.08 | With the new balancer | 68.9 | 65.4 |
| 60; 0.08 | No session moves to the machine of either instance | 72.3, 66.8 | 62.8 |
| 43; 0.25, seed 8311 | That of 6f34b063: from 20 s on, and the balancer corrects the latency of the writer's machine | 257.8 | 242.3 |
| 43; 0.25, seed 8312 | The same | 215.6 | 240.7 |
| 43; 0.25, seed 8313 | The same | 212.1 | 240.5 |

The last three rows are one pair each, on three clusters. Their machines used **12 to 15% more CPU time and 26 to 34% more packets** with secondaries, and 29 to 41% of all steps were saved early.

## Why the night gains less than the step

**Wrong guess: that the night would gain what its slowest session's step gains.** The shares of these causes were not isolated:

- A night ends with the last of many sessions, and each of those needs its own idle peer for the whole time.
- Balancing gains more, and each handover ends a secondary. Its replacement first replays the day so far. In the last three rows, 14 to 22 secondaries ended in each run. A run without balancing took 73.3 s, against the first row's 48.1.
- The work and the packets of a secondary delay the other sessions of its group, and bring its machine nearer to the [CPU quota](pacing.md#the-cause-of-the-tail).

A gain that two of three pairs show does not pay for about 900 lines in the commit path, a second kind of durable copy in the stored format, and more CPU time.

## Again, with quiet peers

[group-balancing](group-balancing.md) moves other sessions off the peers of the busiest ones, which the first attempt had lacked. So 96060062 was reverted once more, without a commit. Its policy stayed, the balancer took
the quorum of a machine with a secondary for 1.25 times the measured one, and no session moved to a secondary's machine. 60 one-core VMs alternated `--scale 0.2 --seed 8331 --strategies 72 --engines 10 --no-kills`. Every verdict was correct.

| | With secondaries | Without |
|---|---|---|
| Last verdict, s | 120.7, 119.5, 116.6 | 127.1, 117.7, 121.0 |
| Commit of the busiest `live` session, us | 1,408, 1,370, 1,290 | 1,487, 1,376, 1,418 |
| Machines' CPU seconds | 3,629, 3,723, 3,704 | 3,517, 3,334, 3,320 |
| Packets, M | 9.2, 9.8, 10.0 | 8.9, 8.6, 8.5 |

The night gained 2.5% on average, and lost in one pair, for 9% more CPU time. The share of the steps that were saved early was not recorded. The full night had by then taken 705 s without it, so it stays removed.

## Not built

No full night ran with it, nor any with the 2.3 strategies per machine of 131. A third attempt would need, in this order:

1. Move a session and its secondary together, to a triple that is idle, so that both follow the stream during the same handover.
2. Report the stream's group to the controller. It guessed, and was sometimes wrong on machines with two replicas.
3. Compare no checkpoint's record. After a restore, its digest differs, which ends every later secondary at the next checkpoint.
4. Raise the versions of the journal's frames and of the session stream, which the proposal and the mark extend.
