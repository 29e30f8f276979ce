# A full night with predictors

## Problem

[Predictors](predicted-orders.md) remove the commit from a step, and no full night had run with them. 5% of one took 45 s on 131 one-core machines, although 90% of its verdicts were there after 16 s.

**The question for separate machines:** what limits a full night, with its kills, once each wide strategy has machines of its own? Short runs hide it, because predictors then start without a checkpoint and every page is touched for the first time.

[predicted-night-profiles.md](../measurements/predicted-night-profiles.md) has the tables of the full nights. Every figure here uses predictors, unless it says otherwise.

## The limits on one-core machines

| Limit | Count | Seconds |
|---|---|---|
| A strategy on 500 instruments, on four machines | 480 M messages through each core. Its `live` machine spends about 135 ns on each in the host, 90 in the publisher, 85 in the tunnel and 55 in the worker | 175 at those rates of a tenth, which include first touches. In the full night it kept up with the sequencer's 157 s, and waited for the feed half of that time |
| A nondeterministic strategy, whose predictions fail | 75,000 commits of 1.4 ms | 105 |
| All work | 21,400 CPU seconds with the tunnels, on 160 machines | 134 |

## Wide strategies

The planner had given a wide strategy's gateway and replays other machines only if it had a host to itself, which the packer did not ensure: with the loads of dependent steps, a basket looked as heavy as two quoters.

| Change (2a93c9ce) | Gain |
|---|---|
| The widest strategies reserve four machines each before anything else is placed, and the others are packed by their loads with predictors | The two indices, a basket and a quoter on 16 machines took 31.7 s for a tenth. The 131 machines had needed 45 s for half as much |
| They get the machines with the shortest probe time | Not measured alone. The probe took 67 to 80 us on 16 machines. The five busiest had 7 to 17% steal time and all took over 70, but so did two with little. It is a weak indicator |
| Reserved machines lead no slice | The slowest had sent 956 MB in that tenth. Each now sent at most 70 MB |
| A session starts no predictor unless it has a commit per 16,384 inputs | An index has one per 70,000. Its workers had taken 3.3 to 5.4 s for the tenth with a predictor. In the full night, they computed for 33 to 39 s, with their waits for the core |

**Wrong guess:** that the other machines only have the other sessions. A first rule reserved 12 of 16 machines. The last four then had the feed's replicas, the engines and all forwarding, missed their deadlines, and so made every publisher read
whole partitions from those same replicas. The rule now counts the services and the forwarding.

## The machine of a session that cannot move

The first full night took 306 s on 160 machines, of which half had finished after 156 s. The last three each had a nondeterministic session beside others. They used up to 241 CPU seconds against a mean of 145,
a saturated machine's commit takes 3.5 ms, and the others share its window. The balancer tried to move it, which no follower can reproduce.

| Option | Decision |
|---|---|
| Move it from a checkpoint | Rejected: that trusts `on_load`, and could halt it |
| Find such strategies before the run | Rejected: the nondeterminism can begin at any time of the day, and a denied predictor has the same effect |
| Give it a trailing window, so that the others run ahead | Rejected by arithmetic: the machine had 241 CPU seconds of work |
| Exclude the machine as slow | It would report a failure, and choose targets by their planned load |
| **Hand the others over, restart the machine's replays elsewhere, and drop their books** (b71d51db) | Chosen. A saturated machine without such a session gives up half of each host in the same way |

A worker's wait for its predictor had counted as computation. On 13 namespace machines that all waited for the sequencer, the balancer therefore made 10 useless handovers. It now counts as a wait for the feed.

A host used to keep building the books of departed sessions. The remaining ones now continue in a trailing window, which needed no new mechanism.

On 178 other machines, the next two nights took 246 and 242 s. The policy's own gain was not measured: the busiest nondeterministic session's commit fell from 3.5 to 2.5 ms, and its verdict came at 208 s, but the feed had also become cheaper.

**Wrong guesses**, which the first of these showed and 1f56435a corrected:

- **That idle time shows a good target.** With a sequencer that ends after 93 s, every machine that has sessions is saturated. The idle ones were the indices' gateway machines, which report no position. Reserved machines now take no moves, and a target may
  be saturated if it is ahead. A first remedy, a planned load for those nodes (929614ad), reached only failovers, and was replaced.
- **That every machine behind the median needs help.** 356 replays and checks restarted, mostly from machines that would have ended long before the last. A saturated machine must now need 60% of the longest remaining time.
- **That the balancer leaves wide sessions alone.** They wait for their gateways, so they looked critical, and each follower rebuilt the strategy's books twice on one core.

### One mover

That `OffloadPolicy` was a second mover beside the balancer, with a switch and thresholds of its own. The balancer had ignored such machines because their sessions mostly wait for the feed, which waits for the core.
Its model now gives each machine the longer of two times: that of its slowest session's steps, and that of its measured CPU work.

| Question | Decision |
|---|---|
| Is the work outside the sessions a share of the core, or an amount? | An amount. As a share, the books that run ahead early in a default night would rule out targets for the whole run |
| May that remainder be negative? | Yes. Clamped to 0, an overestimate of the sessions' books made an idle machine CPU-bound in `MoveTest` |
| When is a machine critical? | When it is 85% busy. A ratio of modeled times missed a saturated machine, because it counted the neighbors' work twice |
| Do replays still restart elsewhere? | No. They were 7% of the CPU time, and needed a kind of move of their own. A `sim` session's books therefore stay behind, which the model counts |
| Does a host still continue in a narrower window? | No. Since d4646f45, every host drops the instruments of departed sessions |

## One machine

The full night takes 255 s on 32 cores, which misses the target of 200 s. A quarter of a night with its kills took 85 s on 32 cores of a Zen 3 VM at eb2b0b03, with 12% steal time. Its 1,485 CPU seconds are a limit of 186 s for a night. The killed host cost about 6 s.

| Share of the cores | |
|---|---|
| `live` and `sim` workers; predictors | 12.0 and 9.3%; 11.2% |
| Replays; audits | 12.5%; 3.5% |
| Replicas and relay | 9.2% |
| Engines; gateways; hosts; sequencer | 4.8, 4.2, 4.9 and 2.5% |
| Pollers; idle | 14.9%; 9.5% |

A predicted `sim` step takes 33 us with its predictor, against 30 us for a default step in the full night at 5b9f063, on another VM. It delivers its 327 events twice and matches twice, and saves the context switches and the replicas' work.
A predicted `live` step takes 30 us, and 19 more in gateways and engines, against 45 and 50. The profile is flat apart from the delivery of events, which is about 30% of the useful time.

| Change | Gain alone |
|---|---|
| Compact predictions (9f8f50b2). The context keeps the predicted orders, so their reports find their terms, and the real order is a confirmation | 1% of a night with 100 strategies stored 67.3 MB instead of 74.2, and 67.9 without predictors. About 55 MB are the feed |
| The `live` worker's local venue skips predictions (367160bd) | Not measured alone. `live` workers had 1.29 times the samples of `sim` workers; with their predictors they now take 1.05 times the CPU time |
| Predictors only for sessions with over 25,000 commits | Rejected by arithmetic. It saves 3% in predictors and costs 2.6% in steps |

### Reserved cores

Single runs of `--scale 0.1 --seed 11 --no-kills` in this order, on one quiet 32-core VM at 4f52decc with temporary switches. The machine became 9% faster during the series.

| Variant | Last verdict, s | CPU seconds | Idle | Step of the busiest nondeterministic `live` session, ms |
|---|---|---|---|---|
| As it is | 25.9, 24.9 | 535, 531 | 10% | 2.0, 1.8 |
| No reserved cores | 25.4 | 521 | 27% | 3.2 |
| The same, with predicted workers in the bulk class and the others preempting | 24.8 | 520 | 25% | 2.8 |
| Those classes, and only the commit stage has cores | 22.7 | 523 | 16% | 2.2 |
| Those classes, and a turn above 0.2 ms counts as bulk work | 23.5 | 515 | 12% | 1.6 |
| Windows of 14 slices instead of 6 | 22.7 | 501 | 8% | 1.7 |
| Those windows with the third row; the fourth; the third at niceness 15; the second | 24.3; 23.6; 24.1; 25.0 | 519; 546; 544; 509 | 15 to 27% | 3.0; 2.2; 2.5; 2.9 |
| As it is | 22.4 | 488 | 9% | 1.5 |

A second series alternated on another VM at 705cb8f4. Neither series' switches are in the history.

| Variant | Last verdict, s | Idle | That step, ms |
|---|---|---|---|
| As it is | 23.8, 23.2, 22.2 | 9 to 10% | 1.8, 1.5, 1.6 |
| Predictors, replays and checks at niceness 12, so that the books go first | 23.0, 22.2 | 9 to 10% | 1.4, 1.2 |
| Also the shorter turns, and spare cores of only 0.4 times the root of each stage's load | 30.8, 30.5 | 45% | 3.6, 4.0 |

No variant gained more than the drift between runs, so the scheduler was not changed.

**Wrong guess:** that the pollers' cores are simply lost. Without them, the nondeterministic sessions' 7,000 steps take the whole run, and a quarter of the machine idles instead.

## A halt inside a prediction

`live` sends its real orders when a prediction ends, so a session that halts earlier has sent only the predicted copies. Each copy is the order's OUCH message with its arrival time, sent on the session's own connection and matched by the gateway before
any of its reports is delivered. A default run also never sends the orders since its last exchange. `test_halt_in_prediction.py` halts six strategies by an exception and by a crash, on all paths and on `live` alone, with orders and reports
in flight. The summary and the four exports of each path equal those of a default run, so nothing was changed. The gateway may have matched predicted orders that were never sent, in an overlay that only this session reads.

## Not built

- A verdict starts after its strategy's last seal, and scans an index's three streams on one core.
- The profile counts a worker's wait for its predictor as one for the feed, even while the predictor computes.
- An offloaded machine keeps its engine and its replicas, and the peers of its journal group keep their sessions.
- No machine is offloaded in the second half of its day, which is when a late starter falls behind.
- Predicted sessions share the gateway's threads and the rounds with the sessions that set the pace. With their own, far fewer cores would have to be reserved.
- A session still waits for two commits, and on `live` for two exchanges, in each slice.
