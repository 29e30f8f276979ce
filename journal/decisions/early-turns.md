# Less work between two flushes

This continues [urgent-turns.md](urgent-turns.md). **The target of 250 s is missed. Rounds became shorter, but whole nights on a quiet host did not.**

## Problem

At e8846b8c a full night took 439 s, with 229 s of steal time, and its busiest session had 494,101 commits of 786 us. A trace of every hop at scale 0.1 showed a round of 750 to 830 us,
of which the disk had 450. Two other parts were work that no critical record needs:

- After the second acknowledgement, the relay handled 137 commits for 80 us, and only then read the critical sessions' next records. Those sessions had first waited 35 us for a core and 10 us to wake.
- A replica blocks in its write, so the next round's parts and the feed wait, and then delay the last part: 70 us, against a median of 30.

## Method

All runs are `bench/night.py --scale 0.1 --seed 4601 --setting cluster.slice_messages=524288` on 32-core AMD EPYC VMs, without predictors unless stated. *Phases* means that one run
switched between variants every 0.4 or 1 s, through temporary switches that are not in the history. Two phases of one variant differ by up to 5%.

**Phases can overstate a gain that costs CPU time.** The sessions that are not urgent fall behind within the window, and catch up in another phase.

## Changes

| Change | Commit | By itself |
|---|---|---|
| *Early turns*: the disk flushes the two logs in a row. At the first acknowledgement, the critical sessions get their cores and poll for the second | 9a9cf79c | Phases: from the second acknowledgement to the next round, 161 us instead of 192, and in another run 155 instead of 198. Polling takes 4% of the sessions' cores |
| They are given only while the sessions' cores exceed their load by its square root | 805959fb | Not timed. It keeps the polling off loaded machines |
| The urgent commits come first and end the flight. The relay handles the others 12 at a time, between its passes | f2142c4b, 447ea90e | Phases: that interval takes 155 us instead of 172, and a critical record is back after 91 us instead of 108 |
| Direct writers, mostly of checkpoints, share the flush of an open round | f22546ca | Log writes beyond two per round: 7,800 instead of 9,800, in different runs. Phases showed no shorter round |
| A replica prefetches the streams of a message, and the relay a record | 1f86a98c | `journal_commit`, row `night`: 9.13 and 8.82 us of replica CPU per record instead of 9.35 and 9.17. Phases showed no shorter round |
| The step stages return spare cores while bulk work is saturated | 110abe4f | With predictors, 23.9 and 24.1 s against 24.0 and 23.7. The machine was 13% idle, so the rule rarely applied. Only a simulated machine shows its effect |

Whole runs with the kills, alternately in one build. The first column has these changes switched off. The second precedes 805959fb, and also has gateways that poll. Both have the fix below.

| Steal time, s | Off: s; CPU seconds | On |
|---|---|---|
| 220; 212 | 69.4; 960 | 66.1; 1,037 |
| 104; 96 | 58.5; 903 | 51.6; 913 |
| 1; 1 | 40.1; 737 | 39.9; 792, of which 19 are the gateways' polling |

The host became quieter during the series, which favours the second column.

## The kills

**After a host's restart, the scheduler kept the slots of its relay** for as long as their workers ran, and the `sim` workers outlive the `live` host. Each then had two slots. The former one had no turns, so it counted as
bulk work, and moved the worker to the bulk cores whenever those changed. The new slot reported the worker's whole CPU time as the load of one interval, which released all reserved cores. 146dc631 fixes both.

| Load and cores, sampled every 4 s after the host's kill | Bulk work | Sessions |
|---|---|---|
| Before | 106.8 on 30, 13.3 on 16, 7.5 on 10, 10.1 on 14 | 1, 9, 14 and 10 cores |
| After | 5.2 on 6, 4.2 on 6 | 15 and 17 cores |

The other two kills left no slower round. The trace found no pause of over 40 ms in the rounds for the engine, at most 0.26 s in all for the replica, and 0.32 to 0.38 s for the host. `sim` continues while the `live` workers recover, so
that pause is not the whole cost. A run with the kills has 6,000 to 9,000 more rounds, and took 39.9 s against 34.4 s on a quiet host. The second figure is of another variant, with 4 gateway threads.

## Rejected

**A log thread that polls on the core that the disk interrupts** (fcb8ea92), with the standby on the bulk cores (e5eb277d). The replica's thread then appends the next round's parts during the write. 58e5a561 removed both.
Phases, in mean us:

| Writes; standby; cores of the commit stage | The last part is read | The slower write starts | It ends | From the last part to the acknowledgement: mean, median |
|---|---|---|---|---|
| **Blocking; with the others; 4** | 41 | 37 | 385 | 501, 368 |
| Blocking; bulk cores; 3 | 44 | 38 | 390 | 513, 378 |
| Log threads; bulk cores; 4 | 14 | 91 | 351 | 498, 384 |
| Log threads; bulk cores; 3 | 53 | 87 | 359 | 563, 416 |

A submission exits the VM, which takes 20 us or more, so the second log thread waits for the first. Replicas also took a fifth more CPU time.

**A frame that the relay builds once and the log threads write unread** was therefore not built. It would save at most the first column and the replica's part of the second, about 30 us against the third row.
It also needs a hand-over of streams between two threads for every fence, transfer and recovery report, outside the simulation.

| Other attempts | Result |
|---|---|
| Gateway threads poll on their cores (6d709907, removed by 00814e75) | Phases: the median `live` turn took 28.5 us against 28.5, and 29.7 against 30.7 |
| Segments in whole writes of 2 to 4 MiB, and feed writes that wait 5 to 8 ms | A probe promised 50 us. In the night, a round's disk time fell by 0 to 16 us, and the time per step not at all |
| Two replicas drop their segments from the page cache | Rounds of 709 us against 701 |
| Pollers pause 30 times as long | The median turn took 22.5 us against 22.4 |
| Holds of 120 and 300 us; critical from 90%; moves after 25 us | Within the noise. From 90%, a round took 480 us instead of 539, and a step 1.28 rounds instead of 1.16 |

## What stands in the way

One run without the kills on a quiet host took 34.4 s, and the probe then took 235 s for a full night. No full night has run with these changes.

| Mean, us | Night | Probe | Cause |
|---|---|---|---|
| The last part is sent, read and encoded | 66 | | The median is about 30. Replicas also receive the feed, and block in their writes |
| Both writes and flushes | 322 | | Three requests in a row. 271 without other writes; 381 beside a segment write, in 34% of the rounds; 496 beside the standby's log, in 6% |
| The acknowledgement | 28 | | |
| The urgent commits, and the hold | 142 | | 19% of the holds end by their timeout |
| **Round** | **562** | **438** | |
| Rounds per step of the six busiest sessions | 1.15 | 1.06 | Late critical records |
| **Step** | **645** | **464** | The target needs about 500 |

- **The gateway.** Per 100 rounds, 59 critical records were over 200 us late. 36 were of `live` sessions that had blocked during their turn, for a median of 380 us, and 22 had waited for a core.
- **Busy virtual cores slow the disk.** Its emulation needs a core of the host. A probe wrote and flushed two logs of 20 KiB while other cores only yielded. So each reserved core has a cost, which depends on the host's other tenants.
  On 28 of the 32 cores, single runs with the log threads took 39.7 s against 42.2 on a busier host, and 38.4 against 36.7 on a quiet one.

| Busy cores, about | 3 | 16 | 24 | 29 | 32 |
|---|---|---|---|---|---|
| Mean, median and p99, us | 213, 196, 347 | 212, 193, 331 | 279, 234, 1,254 | 320, 256, 1,647 | 347, 256, 2,515 |

- **CPU time.** That run's 757 CPU seconds fill the machine for 24 s, which is nearly all of the target's 25.

## Not built

| Change | Largest gain, estimated |
|---|---|
| Gateways serve the critical sessions first | Most hold timeouts and missed rounds: 10% |
| A hold does not wait for a session that has blocked | 20 us per round |
| One flush for both logs. Only some file systems make the other file durable that way | 70 us per round |
| Fewer spare cores while the host withholds CPU time | 6% on a busy host |
| Workers hand their core to each other, and wait on a writable futex without a timeout. The timeout also covers a paused supervisor | 40 empty processes took 6.1 to 7.2 us per turn instead of 9.3 to 10.2; the futex alone 7.7 to 8.8. That is 2% of the CPU time |
| Replays in the idle time of the sessions' cores | 7%, less the slower disk |
| Logged updates that refer to an earlier one | Two writes of 8 KiB took 196 us against 200 for 20 KiB |
| Compress once | 0.5% of the CPU time |
