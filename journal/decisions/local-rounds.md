# One round in flight for a shared disk

This replaces the one-machine policy of [rounds.md](rounds.md), and continues [commit-hops.md](../measurements/commit-hops.md).

## Problem

The night took 463 s on 32 cores, and its busiest session waited 0.81 ms for each of its 505,000 commits. The disk has one queue, so a record that arrives during a
write pays for two. Two relays sent seven rounds per step of that session.

A probe with the night's step counts, real sockets and real flushes had shown another design. It was repeated first, and scaled to a full night:

| Work per step; bytes per record in the log and in a segment | Hold | Round, us | Rounds per step | Night, s |
|---|---|---|---|---|
| 20 us; 400 and 230 | None | 423 | 2.00 | 427 |
| The same | 150 us | 626 | 1.01 | 320 |
| 10 us; 80 and 50 | 150 us | 495 | 1.02 | 256 |

## Design

| Part | Rule | Commit |
|---|---|---|
| One round | A machine has one relay per 32 cores, with one round in flight. The next waits up to 200 us, and at most one flight, for the *critical* sessions | d17ee6b |
| Critical | The session has at least 65% of the steps that the most urgent one has left in the window, and usually returns in time | d17ee6b |
| Parts | Every 16 records go to the replicas at once. They append and encode them, and write only after the last part, without their log thread | d17ee6b |
| Replies | The relay reads acknowledgements from the end, and wakes a critical session before it handles the next | d17ee6b |
| Local sockets | A relay reaches a replica of its network namespace through `AF_UNIX`, also on a cluster | d17ee6b |
| Tails | Commits enter a stream's tail every 10 ms, instead of one by one | d17ee6b |
| Early acknowledgement | A replica notes the lengths as it appends, and sends them before it visits the streams again | 244c1aa |
| Polling | On reserved cores, the relay and the replicas poll for 1 ms after their last work. They have the core that the disk interrupts | 89fa025 |
| Short updates | A logged append omits the fields that its records imply | 595e686 |

## Measurements

All are of `bench/night.py --scale 0.04 --seed 4601 --no-kills` on 32-core AMD EPYC VMs, whose busiest session has 21,223 steps. Temporary switches and a trace gave the variants;
they are not in the history. **The hosts vary more than any change does**: the mean log write took 0.27 to 0.68 ms. Whole runs, alternately, at 595e686:

| Stolen CPU seconds | 5b9f063: last seal; last verdict, s | Now | The busiest session's commit, us |
|---|---|---|---|
| 9 to 34 | 32.6; 35.7 | 21.0; 24.6 and 22.9; 26.7 | 1,425 to 845 and 946 |
| At most 1 | 20.6; 23.9 and 20.4; 23.6 | 15.8; 19.2 | 871 and 861 to 610 |

That build also has smaller session records and matching in the gateway, which are other changes. For each part by itself, one run switched between five variants every 170 ms.
The cells are a round's mean flight and hold in us, and the rounds of a fifth of the run. Only rows of one group compare.

| Variant | Flight + hold | Rounds | Effect |
|---|---|---|---|
| **As built** | 581 + 152 | 5,259 | |
| Nothing polls | 634 + 153 | 4,886 | Polling gains 7% |
| Only the relay polls | 621 + 135 | 5,133 | |
| No early acknowledgement | 577 + 125 | 5,369 | The acknowledgement leaves after 46 us instead of 22. No gain shows in the rounds |
| Critical sessions are answered with the others | 599 + 185 | 4,718 | Early replies gain 10%. Five critical sessions miss a round, instead of one |
| **As built** | 480 + 149 | 5,366 | |
| No parts | 654 + 144 | 4,166 | Parts gain 22% |
| Parts of 8 records | 489 + 161 | 5,122 | Rejected |
| A hold of 100; 300 us | 459 + 91; 463 + 196 | 6,033; 4,850 | The same records per second within 4% |

| Whole runs | Result |
|---|---|
| No hold, in the first version | 44,865 rounds instead of 26,683, and 25.3 s instead of 22.7 |
| Critical from 65; 80; 90% of the greatest urgency | 24,295; 24,800; 27,430 rounds |
| TCP instead of local sockets | Sending the last part takes 41 us instead of 27 |
| The disk interrupts another core | One strategy takes 4.8 and 4.7 s instead of 4.7 and 4.3, with writes of 0.23 ms instead of 0.18. In the night: 333 against 300 us, and no visible gain |
| Short updates | 68 KB of log per round on three replicas instead of 76 |
| One strategy; 8 cores at scale 0.005; 4 cores at 0.003 | With d17ee6b: 5.6; 16.0; 19.0 s. Before it: 5.7; 15.5; 19.3. With 89fa025, on another VM: 4.3 to 4.7; 13.0 |

Batched tails were not measured alone.

## The full night

One run of `--scale 1 --seed 7101` with its kills, at 4910495, had no wrong verdict. It did **not alternate** with 5b9f063, whose figures are from another VM. Replays and the sequencer,
which did not change, took 16 and 19% more CPU time here.

| | 5b9f063 | Now |
|---|---|---|
| Last seal; last verdict; end of the command, s | 454; 463; 463 | 433; 446; 479 |
| Limit, s | 166 for the commits | 270 for its CPU time |
| `sim` and `live` sessions: half, 90%, last, s | | 432, 432, 432. The window keeps them together |
| The busiest session: commit; gateway, us | 810; 44 | 749; 63 |
| Cores: busy; idle; stolen | 84; 15; 1% | 82; 17; 0.5% |
| CPU seconds without pollers | 7,875 | 8,656, with the polling of the relay and the replicas |
| Written; stored, GB | 164; 53 | 102; 37 |
| Flushes | 2.9 M | 1.3 M |

The nodes were idle during the last 33 s, probably while the launcher computed the firm's portfolio. **The target of 250 s is missed.**

## What stands in the way

A round of that night, in us, beside the probe's:

| Hop | Night | Probe |
|---|---|---|
| The last part is sent | 14 | |
| The slower replica reads it | 47 | |
| It starts the write | 28 | |
| Both writes and flushes | 367 | About 330 |
| The acknowledgement is sent and read | 37 | |
| The relay handles 126 commits, while the critical sessions run | 55 | |
| The hold, for 27 sessions on 13 cores | 152 | 150 |
| **Round** | **700** | **495** |
| Rounds per step of the busiest session | 1.20 | 1.02 |

- **CPU time.** 8,656 s fill 32 cores for 270 s. Workers of `live` and `sim` take 54 us per commit, against 10 to 20 in the probe.
- **Rounds per step.** 8% of the critical turns miss their round. Other sessions are also busiest in other windows, whereas the probe's rates are constant. A window of 16 slices instead of 6 took 4% fewer rounds.
- **The disk.** It has no forced unit access, so each replica needs a write and then a flush.

## Wrong guesses

- **That the policy alone would gain a quarter, as in the probe.** The first version took 22.1 to 23.0 s against 21.9. A flight took 600 us around a write of 300, because the probe does no work per record.
- **That background writes lengthen a round.** The idle I/O class for segments, or also for the standby's log, gave flights of 979 and 1,028 us against 956. A standby without a log, which is unsafe, gave 1,014.
  That VM was noisy. Whole runs had suggested 5% and more.
- **That the pollers' 27% is a cost.** It is the idle time of reserved cores. Pausing between their yields changed nothing.
- **That the other sessions should get cores by urgency too.** It shortened the hold by 35 us, and added as much in rounds: 16.8 s against 15.8.

## Sessions that stay on their cores

About 28 of a round's 126 turns move to another core. With 60 `sim` quoters on 8 cores, a step took 20,000 user cycles on its own core and 52,000 to 56,000 on a random one.
A switch that let a core take another's session only after 128 empty polls cut the moves from 26 to 8 per round, but lengthened the hold from 129 to 143 us, on a noisy VM.

9095007 moves a critical session after 30 us and any other after 200 us. **It was not timed**, so cbeebd9 removed it. Time it first: it may save 5% of the workers' CPU time.

## Not built

| Change | Largest gain |
|---|---|
| Workers hand their core to each other, without a poller | 1.5 to 3.5 us of a turn's 54: 40 empty processes on one core took 6.1 to 6.3 us per turn instead of 7.8 to 9.6. It needs a queue that strategies can write, and still a poller for a worker that blocks or dies |
| Rings in shared memory instead of local sockets | About 35 us of a round, estimated |
| A standby that writes only segments | A third of the log's bytes. Its late acknowledgements would need another rule for failover |
| Updates that refer to an earlier one for their name and epochs | 30 bytes each. Damage to one frame could then make later frames useless to a salvage |
| Compress once | About 3% of the CPU time. Replicas would have to cut the same blocks |
| Padding to 512 bytes | 2 KB per write. A torn write could then damage the previous frame |
