# What a step costs, and what does not make it cheaper

## Where the time goes

`bench/night.py --scale 0.04 --seed 7411 --no-kills` at 973d7f1, in the quietest of three runs on 32 cores. `live` has 1.47 M exchanges. The figures include the feed's events and the start of 1,800 workers.

| Process | CPU s | us per exchange | Largest parts |
|---|---|---|---|
| `live` worker | 97 | 66 | About two fifths in the kernel: TCP, and waking the relay and the gateway. Delivery takes about 9 us |
| `sim` worker | 60 | 41 | About a quarter in the kernel. Delivery takes about 9 us |
| Gateway, with its copy | 44 | 30 | Context switches, TCP and the searches of `BookHistory` |
| Engines | 14 | 10 | Books and publishing, but almost no matching |

Outside delivery and the kernel, no function has 3% of a worker's samples.

## The limit

A variant of `adapters_steps` counted the cycles of 60 `sim` quoters between two commits, on 8 cores of a loaded machine at 2.6 GHz. A step has 60 events.

| A worker | Thousands of cycles | With its small allocations in one arena | Also prefetching its stack | Also the arena |
|---|---|---|---|---|
| Never yields its core | 16.5, 16.2, 16.0 | | | |
| Yields, and stays on its core | 21.4, 21.2, 19.9 | 20.8, 20.7, 20.6 | 18.7, 18.6, 17.7 | 23.7, 20.1, 21.2 |
| Moves to a random core at each commit | 56.5, 53.1, 51.5 | 55.7, 54.5, 54.1 | 51.9, 49.5, 50.0 | 48.5, 51.4, 53.1 |

The code thus needs 6 us, and the night's `sim` step has about 25 us of user time. Moving between cores explains most of the difference, and prefetching the worker's own memory does not undo it.
What is lost must be elsewhere, probably in address translations and branch history; the machine has no hardware counters to confirm that. **The next gain is in the scheduler: a session should stay on its core.**

## Changes

Three alternating runs of `--scale 0.025 --seed 7413 --no-kills` with slices of 524,288 messages, on a quiet machine with 32 cores. The cells are CPU seconds. The last three rows each add one change to the second.

| Change | `live` workers | `sim` workers | Gateway | Decision |
|---|---|---|---|---|
| ebc1487 | 64.8, 60.0, 59.5 | 43.7, 39.7, 37.3 | 28.3, 24.6, 23.6 | |
| Tokens converted eight digits at a time, one store for the quote, and no allocation per timer tick | 60.2, 58.1, 57.0 | 39.8, 36.6, 36.5 | 25.3, 25.5, 22.9 | Kept, for about 3%, which is near the noise. The quote alone gained about 1 of 25 ns per event in `adapters_delivery` |
| An arena for a worker's allocations below 1 KiB | 58.6, 59.0, 57.0 | 38.0, 38.6, 36.5 | 25.7, 27.0, 24.1 | No gain |
| The gateway sleeps until 120 us after each poll, so that senders wake nobody | 59.2, 52.9, 56.6 | 39.8, 35.8, 37.7 | 30.2, 29.0, 28.9 | The gateway loses what the workers gain |
| Three gateway threads instead of six | 59.4, 59.8, 54.9 | 39.1, 39.8, 35.6 | 22.8, 24.2, 22.8 | About 2 s less, but the busiest session waited 28 to 48 us per exchange instead of 12 to 31 |

The commit "Try an arena for workers, and fewer wake-ups in gateways" has those three.

These ran as simultaneous pairs on the same cores of a loaded machine:

| Change | Result |
|---|---|
| `-flto` | Gateway and workers took 18.1, 19.6 and 17.8 CPU seconds, against 18.0, 19.6 and 18.3, in 0.5% of a night with 100 strategies. The build takes 12 CPU minutes, and the symbols of two `asm` blocks must be global. Not adopted |
| Prefetching the `Session` and `VenueClient` objects after a commit | No difference in four pairs, unlike the whole stack above. Not kept |

The arena first appeared to gain 15%, with 300 workers on one core of a machine with a load of 470. That did not repeat anywhere else.

## What stands in the way

The changes to the step remove about a ninth of the night's CPU time, almost all by [matching in the gateway](../decisions/gateway-copies.md). The remaining cost is the moves between cores, two TCP transfers and their wake-ups
per `live` step, which the design requires, and 28 ns per event on four paths. Profile-guided optimization and `-O3` were not tried.
