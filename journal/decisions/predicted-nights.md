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

**The question for separate machines:** does one mover do as well? 60 small machines ran `--scale 0.3 --seed 4701 --strategies 100 --engines 13 --no-kills` alternately, the balancer first. The builds differ only in this and in a rule for 4 to 6 cores.

| Mover | Last verdict, s | Sessions handed over | Replays and checks restarted |
|---|---|---|---|
| `OffloadPolicy` beside the balancer (c61c2e72) | 54.7, 68.3, 48.2 | 11, 9, 22 | 28, 20, 28 |
| The balancer alone (95b53cec) | 51.3, 59.8, 43.3 | 27, 5, 35 | 0 |

It is no worse, and the spread hides any gain. In its slowest run, a saturated machine with 18% steal time ended its `sim` sessions after 57 s, and half of the machines after 33 s, so it was not relieved in time. The cause was not found.
That machine was also the last in the old policy's first two runs.

## One machine

The full night took 255 s on 32 cores, and 231 s on another VM with the wider window below, which misses the target of 200 s. A quarter of a night with its kills took 85 s on 32 cores of a Zen 3 VM at eb2b0b03, with 12% steal time. Its 1,485 CPU seconds are a limit of 186 s for a night. The killed host cost about 6 s.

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

### A wider window, and fewer reserved cores again

A fifth of a night leaves less of the time to the start and the verdicts. These are `--scale 0.2 --seed 11 --no-kills`, in the order of the runs, on two 32-core VMs. The first run of each VM also paid for touching its memory.
*Rare* means that a session with under 60 commits a second counts as bulk work, and *nice* that a predicted worker enters the bulk class. *Other* is the CPU time outside the nodes and workers: pollers, and about 50 s of the launcher.

| Variant at ff41df3e | Last verdict, s | CPU seconds; other | Idle | Step of the busiest nondeterministic `live` session, ms |
|---|---|---|---|---|
| As it was, with a window of 6 slices | 52.1 | 1,115; 301 | 10% | 2.6 |
| Rare and nice | 46.5 | 1,076; 193 | 10% | 1.7 |
| No reserved cores, nice, and the other workers preempt | 47.2 | 1,051; 53 | 23% | 3.1 |
| The same, with a lower threshold for trailing windows | 48.5 | 1,071; 56 | 23% | 3.1 |
| That, with cores for the commit stage only | 45.7 | 1,095; 87 | 14% | 2.1 |
| As it was | 46.0 | 1,033; 247 | 9% | 1.7 |
| Rare and nice, no cores for the venue, and 16 gateway threads | 44.7 | 1,091; 104 | 11% | 2.0 |
| The fourth row, with 16 slices | 48.5 | 1,069; 47 | 24% | 3.0 |
| Rare and nice, with 16 slices | 43.8 | 1,046; 160 | 8% | 1.7 |
| **As it was, with 16 slices** | 43.0 | 1,005; 178 | 7% | 1.7 |

Relative to the CPU time of the roles that no variant touches, the window seemed to gain 4%, rare sessions 2%, and a venue without cores 4%. Commit ed91e99e built all three.

| Variant at c9ded242 | Last verdict, s | CPU seconds; other | Idle | That step, ms |
|---|---|---|---|---|
| All three | 51.6 | 1,141; 162 | 17% | 3.1 |
| None | 44.8 | 1,005; 248 | 8% | 1.9 |
| All three, and nice | 45.8 | 1,046; 145 | 15% | 2.5 |
| **Only the window** | 44.0 | 1,013; 212 | 8% | 1.9 |
| All three | 43.4 | 1,037; 142 | 11% | 2.4 |
| None | 45.3 | 1,002; 261 | 9% | 1.8 |

The window gains 2 to 6%, in two runs against three, and stays: with predictors it has half as many slices as the machine has cores, from 6 to 16. Hosts keep it within their memory budget.
The scheduler's two changes gained nothing beyond it, and eecc3ef5 removed them. Half of what the pollers gave up became idle time, and most of the rest went to the gateways and engines, whose threads then need a wake-up for each request.
In the [full night](../measurements/predicted-night-profiles.md#32-cores), the indices then waited for their gateway for two thirds of the run.

**Wrong guess:** that the nondeterministic sessions could trail, and finish quickly on an idle machine. At most one window split in any run, for a reason that was not found, and a commit without reserved cores took 2.8 ms even with a quarter of the machine idle.

**Rejected by a profile:** passing a predictor's outputs to its worker without encoding them twice. That is under 1% of the samples. The predictors have 12%, nearly all for delivering events and matching.

## A halt inside a prediction

`live` sends its real orders when a prediction ends, so a session that halts earlier has sent only the predicted copies. Each copy is the order's OUCH message with its arrival time, sent on the session's own connection and matched by the gateway before
any of its reports is delivered. A default run also never sends the orders since its last exchange. `test_halt_in_prediction.py` halts six strategies by an exception and by a crash, on all paths and on `live` alone, with orders and reports
in flight. The summary and the four exports of each path equal those of a default run, so nothing was changed. The gateway may have matched predicted orders that were never sent, in an overlay that only this session reads.

## Not built

- A verdict starts after its strategy's last seal, and scans an index's three streams on one core.
- The profile counts a worker's wait for its predictor as one for the feed, even while the predictor computes.
- A CPU-bound machine keeps its engine, its replicas and its replays, and so the books of its departed `sim` sessions.
- The sequencer alone validates and compresses the tape; see [its decision](sequencer-and-wide-strategies.md).
- Predicted sessions share the gateway's threads and the rounds with the sessions that set the pace. With their own, far fewer cores would have to be reserved. A gateway would have to move a connection between threads when its prediction fails.
- A session still waits for two commits, and on `live` for two exchanges, in each slice.
