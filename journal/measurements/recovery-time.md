# Recovery time

## Problem

The stall targets are 50 ms for a replica, 3 s for an engine, gateway, sequencer or coordinator, and 10 s for a host. They had been
measured only at 2% of the night. On the wall clock, no host or worker kill had been timed, and live workers had no checkpoints.
Every figure below is from a single run on a 32-core VM.

## A full night

`bench/stalls.py --scale 1 --seed 702`, with 352 s of probe events:

| Killed | Longest gap until the next kill, ms | Longest that began within a second, ms |
|---|---|---|
| Nothing | 149 | 104 |
| Journal replica | 198; 43 | 198; 9 |
| Sequencer | 100 | 13 |
| Coordinator | 29 | 16 |
| Engine | 401; 424; 286 | 401; 424; 264 |
| Gateway | 78 | 78 |
| Host | 3,382; 2,390; 3,240 | The same |
| Worker | 284 | 284 |

The guess that an engine or host would miss its target was wrong. The replica's 198 ms began about 0.2 s before its kill, in the
burst in which ten strategies join, so that sample cannot resolve 50 ms. The second replica kill was outside a burst.
The probe's period is 200 ms here, because 10 ms would add millions of dependent steps. It therefore also waits for slower strategies.

## The wall clock

The probe's greatest feed latency in `bench/wall_clock.py --seed 701 --kill TARGET --kill-fraction 0.75`, at 4 M messages/s.
`worker` kills the probe and a strategy with 500 instruments. No verdict was wrong.

| Design | `host-0` | `worker` |
|---|---|---|
| Recovery from the session's start | 28.3 s, after only 22.5 s of market hours | |
| Checkpoints (213af18) | 9.4 s | 2.4 s, with 8 cores stolen, which caused 2.6 s before the kill |
| Also 8 threads for a recovering worker's slices (5850189) | Timed out after 150 s, with 8 cores stolen; [14.0 s on another VM](promise-check.md#a-host-kill-at-4-m-messagess) | 0.36 s |

After the stall, the lag falls by 0.8 s per second of tape, so the live path catches up at about 20 M messages/s.

A checkpoint lacked only the queue's delivery stamps, which version 2 of its record appends. `replay` needs those that are pending.
`live` needs the latest, so that its next stamp does not go backwards; the queue therefore keeps that one. Checkpoints follow the journal
slice of the feed's position. The venue's slice is slightly ahead, and would put each just before a book checkpoint, so that recovery
read 32 more slices.

Checkpoints may lengthen the tail, because all 300 workers write theirs at once. Without a kill (seed 704), p50, p99, p99.9 and the
maximum were 6.0, 21, 43 and 51 ms for the feed, and 2.2, 15, 36 and 48 ms for acknowledgements. Runs without checkpoints on another VM
had maxima of 27 to 38 and 20 to 28 ms.

`CheckpointsKeepDeliveryStamps` passed 550 seeds, and fails if recovery keeps only the last stamp. Twelve random wall-clock schedules,
each with 32 more host and worker kills and a checkpoint every 1 to 3 slices, passed the promise checker.

## Unanswered gap requests after an engine kill

A restarted engine publishes the window again. The host catches up within milliseconds, and the window moves past the packets that an
outside listener has requested before its retries succeed. With `--seconds 8 --seed 703 --kill engine-1`, 271 of 160,000
requests were unanswered. With engines patched to keep 8 slices below the window, none was, and the slowest took 403 ms.
The patch is not kept: `lomond run` has no outside listeners but this benchmark, and `lomond serve` holds 5 s of history for its clients.

## Outside clients

Acknowledgement latency in ms of `bench/serve_latency.py --seconds 8 --kill NODE`:

| Killed | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| Nothing | 1.4 | 2.5 | 3.7 | 5.2 |
| Journal replica | 1.4 | 2.8 | 6.9 | 12 |
| Engine | 1.5 | 6.2 | 71 | 79 |
| Gateway | 1.5 | 39 | 110 | 117 |

## One recovery per host

A host kill at 2 M messages/s stalled the feed for 8.1 s. Each of the 300 workers read all manifests twice, with their ticks, and then decoded and
normalized up to 32 slices for itself. Making that cheaper per worker would have left an estimated 2 GB of reads from the replicas.

Each worker now tells a restarted host the slice of its checkpoint. The host builds the journal's slices from the oldest of those on, as it does in virtual
time, and numbers the ticks after them. They stay whole slices under `window_slices`, because 4,096 ticks of backlog would take 2 GB of new pages.
`bench/wall_clock.py --seconds 15 --rate 2000000 --seed 3103 --kill host-0` then stalled for 1.05 s, with 301 checkpoints restored and no wrong verdict.

That run preceded the merge with trailing windows. The first merge lost the renumbering: ticks restarted at 0 after the journal's slices, and 295
verdicts were wrong. `test_every_role_fails_in_a_burst_and_again_during_recovery[wall]` failed on it too. The builder now checks each slice's index.
The stall was not measured again after that fix.

## What remains

- A restarted host or engine reads every earlier manifest, with its ticks, so its recovery grows with the length of a wall-clock run.
- A strategy without `on_save` still recovers from its start, and holds the window meanwhile.
