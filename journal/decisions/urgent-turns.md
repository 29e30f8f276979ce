# Shorter rounds on one machine

This continues [local-rounds.md](local-rounds.md). **The target of 250 s is missed, and whole nights gained little.**

## Problem

A temporary trace recorded every turn and hop of `bench/night.py --scale 0.04 --seed 4601 --no-kills`, with slices of 524,288 messages, on 32-core AMD EPYC VMs.
A round took 615 us: 321 for the disk, 94 for the messages around it, and 194 from the acknowledgement to the next round, which waited for 30 critical sessions.

**The hold is limited by throughput, not by latency.** A session with the share r > 0.5 of the busiest one's steps must return in time for 2r - 1 of all rounds. That is 30 to 45 turns per round,
of about 45 us each, on 14 cores. The probe's turns take 10 us.

A throwaway event model replayed the positions and CPU times of all steps of a night at scale 0.03, and came within 25 us of the measured hold. These figures are modelled:

| Change | Time per step of the busiest session, us |
|---|---|
| Critical from 80% over 256 steps, and urgent from 50% | 526 to 491 |
| One more core for sessions | -12 |
| 1 us less per turn | -4.5 |
| 1 us less per flight | -0.9 |
| Critical sessions answered first, or moved at once; holds that end with a gap in the arrivals; a limit of 120 us; windows of 12 to 24 slices | Within 1.5% |
| No session ever moves | +60 |

## Changes

Runs on one VM differ by up to a factor of 2 with the host's load. The first two rows are from single runs with at most 3 s of steal time. *Phases* means that one run switched between the variants every 400 ms.

| Change | Commit | By itself |
|---|---|---|
| A session is critical from 80% of the greatest urgency instead of 65%, over its last 256 steps instead of 1,024. From 50% it is answered at once, and each core runs those by urgency | 98e635b | Round 599 to 561 us, for 1% more rounds; last seal 15.9 to 15.1 s. 9 sessions are critical instead of 27 |
| The relay and the replicas exchange bytes through `SharedRings` | 82915e4 | Sending the last part, and sending and reading the acknowledgement: 55 to 34 us |
| A session stays on its core for 80 us if it is urgent, and otherwise for 1 ms | 98e635b | 5.5 moves per round instead of 16, but no less CPU time |
| Parts of 4 records during a hold | 2659e2d | Phases: about 9 us |
| Tails are published after 50 ms instead of 10, and one per pass | 2659e2d | Phases: the median request waits 14 us for the relay instead of 18 |
| Match threads share the gateways' cores, bulk work gets half as many spare cores, and unknown processes count as bulk work | ae3be35 | Sessions have 14 to 17 cores instead of 12 to 14. The noise hid the gain; the last part was not timed |

## Whole nights

704fc3c alternated with ae3be35's changes on one VM. The latter also has cheaper steps, 3% fewer commits and a smaller feed, which are other changes.

| | 704fc3c | Now |
|---|---|---|
| Scale 0.1, seed 4603, with the kills, s | 48.3, 68.7, 44.2 | 46.1, 43.7, 45.4 |
| Its steal time, s | 9, 163, 2 | 12, 10, 12 |
| Its rounds per step of the busiest session | 1.18, 1.17, 1.15 | 1.32, 1.23, 1.23 |
| The probe afterwards, scaled to a night, s | 253, 440, 259 | 283, 235, 252 |
| 4 cores, scale 0.002, s | 17.1, 20.9, 18.4 | 18.0, 22.9, 18.7 |

4 cores were 2 to 10% slower in each pair, with 4 to 14% more rounds. **The slowdown did not reproduce** in 22 later pairs: see [four-cores](../measurements/four-cores.md). No core is reserved there, so urgent sessions do not run first.
One simultaneous pair on an overloaded machine, with the earlier and the new constants of the round policy, took 101 s each.

One full night with seed 4604 had no wrong verdict. The probe took 252 s before it and 254 s after it. Another, with seed 7101 at 98e635b, had 1,230 s of steal time and took 477 s.

| | |
|---|---|
| Last verdict; limit | 394 s; about 250 s for its CPU time |
| `live`; verdicts: half, 90%, last | 385.1, 385.2, 385.2 s; 390.6, 392.8, 393.5 s. The window keeps the sessions together |
| Cores | Computing or polling 81.8%, sending 8.6%, disk 0.1%, waiting 9.0%, stolen 0.4% |
| Rounds | 574,047 of 674 us, or 1.19 per step of the busiest session |
| That session | 483,355 commits of 703 us, 58 us each for the gateway, and 4.2 s for the feed |
| Flush: median, mean, p99 | 255, 342, 1,872 us |

## What stands in the way

| Mean, us | The quietest run at scale 0.04 | Cause |
|---|---|---|
| The last part is sent, read and encoded | 65 | The median is far lower. A replica needs 1 us per record, and also receives the feed |
| Both writes and flushes | 299 | See below |
| The acknowledgement is sent and read | 30 | |
| The relay's commits, and the hold | 142 | The urgent turns |
| **Round** | **545**, with a median of 471 | The probe's is 445 to 513 |

- **Runs with the kills have longer rounds**, 660 to 700 us, and more of them. They also have other seeds and slices. The cause is **not isolated**, and is the first thing to trace.
- **CPU time.** At 250 s, today's work would fill every core without any polling, whereas reserved cores are idle for a third of their time.
- **The gateway.** Over 1% of the critical `live` turns take more than 500 us. An eighth of the holds end by their timeout.
- **The disk takes three requests in a row**: both writes, and then each flush. The kernel merges only flushes that wait behind another. The medians of a probe:

| Bytes per write | 4 KiB | 12 KiB | 32 KiB |
|---|---|---|---|
| One replica | 155 | 188 | 192 |
| Two replicas | 261 | 286 | 303 |
| Two writes and one flush. Rejected: only some file systems make the other file durable that way | 206 | 211 | 237 |

## Wrong guesses

These were temporary switches, and are not in the history.

- **That moves between cores explain the workers' CPU time.** A moved turn takes 7 to 10 us longer, not 13 to 30, and only a ninth of the turns moved.
- **That both replicas belong on the core that the disk interrupts**, as an earlier probe suggested. Phases: 721 us per round against 534. Each delays the other by its work on the records.
- **That engines need no reserved core.** On the bulk cores, an exchange took 151 us instead of 10 to 58.
- **That background writes should wait for a hold.** They lengthen 30% of the rounds by about 85 us. Parts of 128 KiB right after an acknowledgement saved at most 10 us per round, and had to spin.
- **That polling costs latency.** Pollers in the idle class saved under 1 us per turn, and a relay and replicas that yield less often saved nothing.
- Replays at a lower priority, 4 or 8 gateway threads instead of 6, and windows of 12 and 24 slices showed no gain.

## Not built

| Change | Largest gain, estimated |
|---|---|
| Replays take turns in the idle time of the sessions' cores | Four more cores for sessions: 7% |
| Workers hand their core to each other, and wait on a futex that they can write. A read-only one takes the kernel's slow path | 4 us per turn: 3%. Workers must not get write access to the node table |
| Logged updates that refer to an earlier one | A third of the log's bytes, and 10 us per round |
| Compress once | 1% of the CPU time |
