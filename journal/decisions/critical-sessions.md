# What a round's hold waits for

This continues [early-turns.md](early-turns.md). [one-machine-nights](../measurements/one-machine-nights.md) has the full nights.

## Problem

A trace of `bench/night.py --scale 0.05 --seed 4601 --no-kills --setting cluster.slice_messages=524288` on a quiet 32-core AMD EPYC VM showed 20% of the holds ending by their timeout.
Per 100 rounds, 31 critical records were over 200 us late because their request had **waited in the gateway's queue**, and 30 because they had waited for a core. Only 3 had waited for matching or for their own wake-up.

A gateway thread needs 19 us for a request, but the request waited for a median of 53 us, and 2.8 ms at p99. The likely cause is that the sessions with few steps all run when the window advances.

All figures below are of that command, without predictors. *Phases* are as in early-turns.md, and commits 2c8d791c and 30a4340d have their switches. **Most VMs were disturbed**, with up to 170 s of steal time in a run,
and the probe took 274 to 722 s. So the comparisons are of counts and of hops, and **no gain is shown in whole runs**.

## Gateways serve by deadline

A thread reads all ready requests, and then matches them by deadline: the arrival plus four of the session's mean intervals (fe692ac8). The cells are from phases, with at most 20 ms of slack.
They count the critical records per 100 rounds that were late because of the gateway.

| Threads; their cores | In order of arrival | By deadline | Also yielding the core during a backlog |
|---|---|---|---|
| 6; 4 | 23 | 17 | 9 |
| **4; 4** | 12 | 4 | 2 |
| 3; 3 | 56 | 6 | 3 |

With 3 threads, the hold fell from 120 to 92 us, its timeouts from 30 to 14%, and the rounds per step from 1.30 to 1.17. With 4, the hold fell only from 107 to 102 us.
A gateway now has 4 threads on 32 cores instead of 6. More cores also empty the queue, but the sessions need them: with 6 threads on 6 cores, 7 records were late for the gateway and 137 for a core.

## Replies in the order of urgency

The relay answered about 35 urgent sessions in the order of the acknowledgement, at 1.5 us each, although the hold waits only for the critical ones. It now sorts them (7d8577d4). The phases answered the critical ones first, unsorted.

| Three runs, mean us | Before | After |
|---|---|---|
| From the second acknowledgement to a critical session's next record | 103, 96, 125 | 93, 92, 107 |
| Hold | 105, 95, 136 | 92, 89, 116 |

## Whole runs

With and without both changes, alternately on a quiet VM with at most 6 s of steal time. **The difference in duration is within the noise**, and follows the disk.

| | Without | With |
|---|---|---|
| Last verdict, s | 21.9, 18.6, 18.8 | 19.9, 19.9, 18.2 |
| Mean log write, us | 393, 311, 298 | 356, 352, 305 |
| Rounds | 27,696, 27,855, 28,433 | 27,381, 27,111, 27,647 |

They stay because they need 1 to 3% fewer rounds in each pair, with a third fewer gateway threads.

## Few cores

Do these changes slow a machine whose gateway has one thread? Runs alternated on a quiet VM with 8 cores, with `--seed 4611 --no-kills`. The times are in seconds, and all verdicts were correct.

| | Without both | At most 10 ms of slack | Without both | **At most 40 ms** |
|---|---|---|---|---|
| 8 cores, scale 0.005 | 15.8, 14.3, 15.3 | 15.5, 16.1, 15.3 | 16.4, 15.6, 17.0 | 15.6, 16.5, 15.9 |
| Its busiest session's wait per exchange, us | 378, 295, 524 | 877, 598, 357 | 447, 530, 264 | 272, 321, 237 |
| With `--shape baskets` | 9.6, 10.4, 10.2 | 10.2, 9.7, 9.5 | 9.4, 9.8, 10.0 | 9.6, 10.2, 10.1 |
| Its busiest session's wait per exchange, us | 631, 431, 673 | 1,013, 1,348, 861 | 603, 502, 721 | 488, 650, 598 |
| 2 cores, scale 0.001, 100 strategies | 9.2, 9.5, 9.5 | 8.8, 9.0, 10.2 | | |

The durations are equal. But steps take 3 ms there, so with 10 ms every session had the greatest slack, and waited in order of arrival behind the bursts. The limit is therefore 40 ms.

## Rejected

| Attempt | Result |
|---|---|
| The relay gives a round's critical sessions different cores (defc34f1, removed by 4b5d53d4) | Phases: a hold of 136 us against 132. The last critical session waited 72 us for its core against 75. A round has 15 to 19 of them on 14 to 18 cores, and cores are also busy with other turns |
| At most 10 or 12 critical sessions | Phases: a hold of 108 us against 152, with equal rounds per step. A whole run, which also had the next row, had a hold of 71 us, but 1.17 rounds per step instead of 1.04. Phases hid the missed rounds |
| A hold whose timeout falls with the missing session's urgency | Phases: 53 us against 114, for 1.14 rounds per step against 1.05. Milder slopes changed neither |
| A replica submits its write with `io_submit`, and appends the next parts meanwhile | Phases: the last part waits 34 us instead of 50, but the write took 525 us against 467. On a worse host, 85 against 99 and 646 against 712. It would be a third way to write the log |
| Gateway cores halt instead of polling | Phases: 14 late records per 100 rounds instead of 3, and no faster disk |
| A critical worker polls for the gateway's reply; gateway threads preempt each other | Phases, before the deadlines: 21 to 22 late records with either |
| 14 cores for the sessions and 3 for the gateway | 1.51 rounds per step instead of 1.12, in runs with equal steal time |

## Bytes

That night writes 3.6 GB to store 1.5, in three copies. A round writes 52 KB to two logs, 17 KB to the standby's, and 44 KB of segments. At scale 0.01, the stored bytes are 49% feed, 21% `live`, 17% `sim` and 12% `replay`.

No format was changed, because no remaining saving shortens a round measurably:

| Saving | Largest gain |
|---|---|
| A `live` report is saved once | Its second entry already has [1.4 bytes](compact-records.md) |
| Logged updates that refer to an earlier one | Two writes of 8 KiB took [196 us against 200](early-turns.md#not-built) for 20 KiB |
| Compress once | The replicas' storage threads have 1.4% of all samples, with their writes |
| No segment write beside a round | A third of the rounds have one, and their writes take 403 us instead of 300: 34 us per round. Half of those bytes are the feed |

## Wrong guesses

- **That a hold should ignore blocked sessions.** They had blocked on the gateway's queue. With the deadlines, 1 to 4 such records per 100 rounds remain on a quiet host, so it was not built.
- **That replicas lose their time to the feed or to gossip.** Of the 90 us before the slower write starts, those take 4. The round's own parts take 21, encoding and copying the frame 30, and the check of the run's directory 8.

## Not built

| Change | Largest gain, estimated |
|---|---|
| The replica's check of the run's directory leaves the log write. It keeps a moved directory from being recorded as a strategy's failure, so the workers' hosts would have to make it | 10 us per round, in phases |
| A log frame is built in the direct buffer, and hashed in parts | 10 us per round |
| Workers wait on a writable futex | 1 us per turn |
| Fewer spare cores while the host withholds CPU time | 6% on a busy host |
