# Moving sessions without stopping them

## The problem

A night is as long as its slowest session. On 131 one-core machines at scale 0.05, the median commit took 2.1 ms, and those of the sessions that finished last 3.5 to 5 ms, on machines with up to 43% steal time.
A first run knows neither its sessions' steps nor its machines' latencies. The only move was a restart from a checkpoint, which halts a nondeterministic strategy and trusts `on_load`.

**The question for separate machines:** does moving sessions by their measured load shorten the night, and how long does a handover stall a session?

## The handover

| Option | Verdict |
|---|---|
| The follower fences the stream once it has nearly caught up | Rejected without code. The last records are then recovered after the point of no return, so a strategy that is only sometimes nondeterministic would halt. The planted bug `hand_over_before_verification` is nearly that design |
| The two hosts talk to each other | Rejected. Hosts have no port, and a second protocol would have to agree with the controller about who owns the session after a fault |
| **The controller commits three phases** | Chosen. Any fault is then an ordinary forced move, which first cancels or completes the handover |
| The session joins a running host | Not built. A new host needs no change to a window's instruments, and costs one more set of books for that session |

From the start of a move to its end took under 1 s in the first minute of a run. The profile counts 0.9 to 1.4 s of lost time for a session that moved once to three times, but that figure included the start-up.

## Balancing

All runs are on one cluster of 64 one-core VMs and a 4-core launcher, with `--scale 0.04 --strategies 150 --engines 20 --seed 7701 --no-kills`, in this order. Every verdict was correct.
The switch between variants was temporary. Times are the profile's, in seconds.

| Build | Balancing | Handovers | Last `sim` | Last `live` | Last verdict |
|---|---|---|---|---|---|
| 562d650 | Off | 0 | 73.6 | 68.3 | 74.5 |
| | Within 85% of the longest time per slice, for a gain of 8% | 39 | 45.2 | 70.4 | 71.8 |
| | Within 65%, for 5% | 61 | 62.6 | 70.1 | 71.5 |
| | Off | 5, off a slow machine | 82.6 | 68.7 | 83.5 |
| With the three changes below | Within 85%, for 8% | 31 | 53.5 | 50.1 | 54.1 |
| | Within 65%, for 5% | 64 | 47.9 | 48.8 | 50.3 |
| | Off | 0 | 65.4 | 89.0 | 90.3 |
| | Within 85%, for 8% | 28 | 52.8 | 49.3 | 54.4 |

The busiest session has 19,650 commits, so 50 s is 2.5 ms each. The three changes were measured only together, but the first explains `live`:

1. **A moved `live` session gets its own gateway. Wrong guess: that the target's gateway would do.** Its engine copy never returns to earlier slices, and a session is moved because it is behind. Each order then went
   to a home engine, and the wait per step on the target rose from 1.7 to 3.3 ms. `live/quoter-15` waited 13.5 s for its gateway; with its own, 0.7 s.
2. **Times are scaled by the remaining tape.** Hosts no longer share a window, so a slow session that is far ahead is harmless. The first rule also refused all moves after 80% of the tape.
3. **A target rests from the start of the move.** The rest was tied to a move being in progress at the next evaluation, but moves end sooner than that, so one machine got three busy sessions in three seconds.

The default is between the two settings: within 70%, for 4% of a whole run's time. The required gain thus grows as the remainder shrinks and the follower's work grows.

## The default, on a second cluster

05297bd on another 64 machines, with seed 7702 and otherwise as above. Each cell is one run, and the order was on, off, on, off.

| Night | Handovers | Last verdict with balancing, s | Without, s |
|---|---|---|---|
| News, scale 0.03 | 50 | 60.2 | 76.6 |
| Scale 0.1 | 118 | 103.4 | 122.9 |

At scale 0.1, the controller committed 536 versions, and the configuration grew from 7 to 17 KB. Moves became rarer: 76 in the first 40 s, and 18 in the last 40 s.

In a further night at scale 0.015, six machines got SIGTERM within a second. They exited after 1.2 to 3.6 s, no machine counted as failed, and the longest stall of a `live` or `sim` session was 1.7 s.
After its 41 handovers, all export hashes equalled those of one machine.

## What stands in the way

With balancing, the last verdict comes 6 to 19% after 90% of them. A busy session on a good machine then waits 1.7 to 2.0 ms per step, where the fastest 1% of the quorums take 0.93 ms.
The first 6 s pass without a measurement, which is a tenth of these runs and nothing in a full night.

## Not built

[pacing](pacing.md) has the full night, which showed that these rules followed noise, and the longer averages that replaced them.

- Ended hosts stay in the configuration, and balancing stops at 12,288 nodes.
- Replays do not follow their `sim` session, and are not balanced.
- A session's wait per step also depends on its group's other two machines. No replica moves for that reason.
- Nodes that leave a machine on request still appear as restarts in the report.
