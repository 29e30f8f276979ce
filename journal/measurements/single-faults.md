# What one fault costs the other machines

**The questions for separate machines:** when no machine is saturated and every session is always busy, how long does each kind of fault stall sessions elsewhere? Where does the time of a replica's copy go? What does a loss late in a run cost?

All runs had 28 one-core machines and a launcher with 8 cores, unicast and no predictors.

## Isolating the stall

[Earlier runs](machine-losses.md#one-machine) could not tell a fault's stall from the reference night's own. There, light sessions are far ahead and wait for paced books on purpose: with 64 strategies, 20 s without a fault had 39 to 80 gaps above 1 s, of up to 6.5 s.

| Change | Reason |
|---|---|
| `night.py --shape steady` gives every strategy the busiest one's timer and one symbol | Every session waits for commits, the feed and its gateway until the end of the run, and the cores are 51% idle |
| `lomond status --json` lists each stall above 0.6 s with its start and machine | A session's longest stall had no time. Positions are sampled every 250 ms, which is the error |
| At most 32 machines | Above that, progress reaches the launcher through relays, whose loss would look like a stall |

The night was `--scale 0.4 --seed 9101 --no-kills --strategies 20 --engines 8 --shape steady`, with one feed group. Faults came at least 18 s apart, and lasted 10 to 14 s, so each return is measured too.
Every worker holds replicas of others' sessions and leads slices of the feed, and the balancer keeps moving busy sessions to all of them. So each victim is a host, a peer and a forwarder at once.

Without a fault, the run took 274 s, and its longest stall after the start was 0.91 s. In the first 4 s of every run, sessions waited for up to 3.7 s, in the traced cases for their first commit.
The three runs with faults took 277, 287 and 271 s, with correct verdicts. The first was at 28189c3f, and the others had 2db1572b and c01b5f40.

| Victim | Fault | Count | Longest stall on another machine, s |
|---|---|---|---|
| A worker | Cut off | 5 | 0.68 |
| | Paused | 2 | Below 0.6 |
| | Packets delayed by 50 ms; a disk of 20 operations a second; 12 busy processes | 1 each | Below 0.6; 0.64; below 0.6 |
| A replica of the feed | Cut off | 2 | Below 0.6 |
| | Cut off while the sequencer writes | 1 | 0.66, and **1.46** three seconds after its return |
| | Paused | 2 | Below 0.6 |
| | Packets delayed, once while the sequencer writes; a slow disk; busy processes | 2, 1, 1 | 0.63; below 0.6; below 0.6 |
| The controller | Cut off; packets delayed | 1 each | Below 0.6 |
| | Paused | 3 | 0.67 |

**So 23 of 24 faults stalled no other machine for more than 0.7 s.** The exception is one session in the first run, which had no trace of its reason. The sequencer was just ending, and the feed was being copied.
Five more runs, at 84a472d3 with such a trace, paused that replica's machine for 14 s, from 8 to 24 s after the start. None had a stall above 0.7 s on another machine, so the cause remains unknown.
The victims' own sessions stalled for 2.5 to 4.2 s if it was cut off or paused, and for at most 1.3 s if it was slow. Each other group had three copies again after 2.1 to 3.7 s, and the feed's 2.2 GB after 23 to 40 s.

One more fault of the first run hit a second replica of the feed before the first one's copy was complete. It stalled sessions on 11 machines for up to 7.5 s, through [a bug](../bugs/journal/each-read-waited-for-a-quorum.md) that is fixed.

In namespaces, `bench/machine_loss.py --workers 9 --scale 0.05 --strategies 6 --engines 4 --shape steady --no-kills --at 0.5 --lose-node NODE --fault KIND` had no stall above 0.6 s on another machine after any of these, one run each:
`journal-0` powered off, `publisher-5` paused, the `controller` cut off, and `host-2` running for a tenth of the time.

**Not covered.** On saturated machines a fault still adds load, and with it gaps to those that they have anyway. With multicast or the wall clock, all `live` hosts share the engines' window, so they wait for a lost machine's successor.

## Where a copy's time goes

The reference mix with 64 strategies lost one zone of four 144 s into `--scale 0.4`. The feed group's copy of 2.2 GB took 62 s, against 23 to 40 s on the unsaturated machines above.

| Machine | Observed for 10 s of the copy |
|---|---|
| The two survivors | Their replicas used about 7% of a core each |
| The new replica's | 14 to 28 runnable threads and no idle time. Its sockets held 15 MB unread. It wrote 28 MB/s. Of the core, the hypervisor took 17%; of the rest, replicas had 29%, a third of that for filling the page cache, and the virtual network 25% |

So the limit is the share of a saturated core that the new replica gets, and its rate was constant from start to end. The 80 s of a zone, against 42 and 52 s of other losses, fit that: the same loss took 16 to 39 s below, depending mainly on which machine was chosen.

The loss was repeated 40 s into `--scale 0.2`, by killing the zone's processes. Old and new alternated.

| Design | Three copies after, s | MB received for 1,150 to 1,170 |
|---|---|---|
| The other peer is asked too after 50 ms, which a full queue always exceeds | 21.9, 18.2, 29.3; 19.4, 30.0, 15.8 | 1,340 to 1,420 |
| After 1 s, with 8 requests for each peer instead of 32 (2db1572b) | 21.7, 38.6, 25.2 | 1,150 |
| After 2 s, with 32 requests, which grow to 4 MiB when few streams remain (38f25a34) | 29.1, 17.0, 18.8 | 1,160 to 1,170 |

The longer timeout stays, because it saves 15% of the bytes. It showed no gain in time. **Wrong guesses:** that half of the bytes were duplicates; that the survivors' readers wait behind the transfers, which the smaller window did not change;
and that the busiest partition, with one request at a time, is copied last and slowly. 054a71de removed the larger requests.

## A late loss

The mix with 50 strategies at `--scale 0.2 --seed 9102 --no-kills` lost machines so that groups of the busiest sessions were rebuilt. There was no run without a fault, so the measure is the time from the last `live` or `sim` seal to the last verdict.

| Lost | Restarted replays | Last seal, s | Last verdict, s |
|---|---|---|---|
| 2 at 82%, one rebuild | Stay on their machines | 174 | 180 |
| 4 at 70 to 73%, two rebuilds | Likewise | 196; 190 | 222; 197 |
| The same | Leave paced machines (d56eb047) | 189 | Over 228 |

The portfolio and the verdicts added at most 7 s to the last replay. The two long tails were the replay of a strategy with 500 instruments, which needs about a third of the run to build the day's books again. A rebuild restarts it if one of its sessions
*may* have written to the group, although its writer lives and loses nothing. Its machine was not paced, so eeb433c8 removed the move.

## Not built

- A replay that continues through a rebuild, by checking what it has read as [the portfolio does](../decisions/lone-survivor.md#the-portfolio-after-a-rebuild). Without it, a loss in the last third can delay a night by more than a tenth. A replay whose own machine is lost needs checkpoints for that.
- Choosing a new replica's machine by its measured load instead of the planned one, or pacing the books there during the copy.
