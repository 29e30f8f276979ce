# Fast machines and quiet peers for the busiest sessions

## Problem

On 499 machines, the last sessions shared their machines and peers with other busy ones, while two thirds of the cluster waited ([night-profiles](../measurements/night-profiles.md)). The balancer had three defects:

- **Its latencies were not comparable.** Machines with under 50,000 commits showed 2.5 to 3.3 ms, and the busiest 1.7. Rare rounds find the cores halted, and those of sessions that are ahead go to one peer.
  A machine without sessions got the median of such values, 2.3 ms, so the busy sessions gathered on the few machines that another busy session had measured.
- **Only a session of the slowest machine could move,** and only for 4% of a run. A light neighbor costs 1 to 3%, and the sessions of the peers were never moved.
- **The slowest session could not take the best machine,** because it would first have had to share it.

**Wrong guess:** that the last session lost 0.19 ms per step while it waited for its core. Its hops add up to 909 of its 942 s, so most of that wait overlaps its quorum. The quorum itself is what can shrink.

## What makes a commit fast

**The questions for separate machines:** do latencies belong to machines or to pairs, do they last, what do busy peers cost, and does polling shorten a wake-up?

48 idle one-core VMs measured the round trips of all pairs twice, and then serial commits in triples, for 1.3 s per writer and variant in each of four passes. The triples changed after two passes.

| Variant | Mean commit, ms: best tenth, median and worst tenth of the writers |
|---|---|
| One writer in each triple | 1.12, 1.40, 2.03 |
| All three write | 1.30, 1.63, 2.27 |
| One writer; its peers poll for 70% of the time, in the idle class | 1.12, 1.45, 2.05 |
| All three poll for 70%; always | 1.45, 1.88, 2.66; 1.43, 1.89, 2.59 |

- **Pairs have no latency of their own.** After the two machines' medians are subtracted, the two measurements of a pair have a correlation of 0.06. So there are no near peers to choose.
- **A machine's latency lasts.** Its commits in the first two passes had a correlation of 0.85 with those of the last two, beside other peers. Its local flush alone had 0.7 to 0.8.
- **Two writing peers cost 16%.** Polling gains nothing, even in the median.

In two nights on 60 machines, a regression over 1,224 and 1,427 reports gave the quorum as the machine's flush to the power of 0.6, times that of its faster peer to the power of 0.32 to 0.41. Both are first quartiles.
A step also took 40 to 50% less in the last tenth of those nights than in the first, on the same machine. The sessions of its own group explain little of that.

## Options

| Option | Decision |
|---|---|
| The planner keeps some groups empty | Rejected without code. It knows neither the busy sessions nor the fast machines, and the news night changes the former |
| Agents probe their peers | Rejected without code. The flushes are free, and every machine with a replica has them |
| A new assignment of all sessions, from time to time | Rejected without code: noise would move hundreds of sessions each time |
| **Subtract the neighbors' delays when a report arrives, and plan a move together with the evictions that it needs** | Built. `docs/internals/controller.md` has the rules |

`tests/simulation/cluster/balanced_night_test.cpp` runs the balancer in a closed loop with a model of the night. The cells are means of six seeds: the night in seconds, and all moves.

| Balancer | 132 machines | 249 | 498 |
|---|---|---|---|
| e8846b8c | 848; 335 | 760; 248 | 738; 213 |
| The new one, with the former thresholds | 801; 792 | 711; 1,012 | 686; 762 |
| That, with sources from 85% of the longest time instead of 75% | 790; 709 | 698; 767 | 673; 543 |
| That of the second row, with averages over 40% of the run instead of 20% | 772; 682 | 702; 844 | 675; 656 |
| That of the second row, with evictions for 1.5% instead of 0.5% | 801; 797 | 726; 866 | 678; 668 |
| **Sources from 85%, averages over 30%, own moves for 5%, and the peer's flush** | 797; 600 | 728; 613 | 672; 508 |

Seeds differ by 3%, so only the first difference is certain. There are more moves than before, but most are of sessions that the run does not wait for.

## On separate machines

60 one-core VMs ran `bench/night.py --scale 0.15 --seed 8311 --strategies 72 --engines 10 --no-kills`, which has the strategies per machine of a night on 250. The rows are in the order of the runs, and every verdict was correct.

| Balancer | Last verdict, s | Handovers |
|---|---|---|
| e8846b8c | 131.3 | 54 |
| The second row above | 115.1 | 105 |
| The last row above, with the books of all machines paced to 50% of a core | 119.9 | 88 |
| **The last row above** | 113.0 | 103 |
| e8846b8c | 125.8 | 45 |

That is 11% in two pairs. The parts of the change were not measured separately on machines. A handover cost a busy session 0.1 to 0.3 s, so their number matters little while the controller is not saturated.

**Wrong guess:** that pacing all machines would remove the slow start of a night. That run was no faster.

In the [full night](../measurements/night-profiles.md#the-full-night-on-250-small-machines) on 250 machines, the busiest session's commits took 1.34 ms, where the probe's median took 1.28.

### The news night

The same 60 machines ran `--scale 0.1 --strategies 137 --engines 18 --no-kills`, which has the strategies per machine of a night on 131. The release ran only once for each shape, as the second run. Every verdict was correct.

| Night | Last verdict, s | 5b9f063 | Ratio |
|---|---|---|---|
| News, seed 8321 | 177.4, 177.8, 176.1 | 408.7 | 2.3 |
| Reference, seed 8322 | 99.9 | 178.8 | 1.8 |

In each of the news nights, two or three of the last five sessions shared a machine. Probably they turned busy too late for a follower to catch up.

## Not built

- Replays, engines and the feed's replicas do not leave a busy session's group, and its publisher still takes turns as a leader. They count only through the measured quorum.
- A gateway still restores its books only at the login after a handover. The busiest sessions of the full night waited 2 to 6 s for their gateways in all, with up to six moves.
- A session that is light during one episode of a news night counts as light for the rest of the day.
