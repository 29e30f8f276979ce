# Predicted orders

## Problem

A session waits for one commit per dependent step, and its steps are serial. At 0.47 ms each, a strategy with 5 M steps needs 40 minutes on
any number of machines. The reports of a step depend on its orders, so they can be saved earlier only if the orders are known earlier.

## Design

A forecast already was "the reports that follow if the session sends nothing". A prediction widens the condition to "if it sends exactly
these orders before this time". The overlapped commit, a forecast and a prediction all store their reports as a `SavedForecast`, and
`VenueClient` takes a report from there only when the venue has returned an equal one.

1. When all its orders are answered, a worker takes the predicted orders and timers up to the end of the venue's slice, at most 4,096 of each.
   It computes their arrival times from its own environment.
2. Its venue library matches them in one exchange. The worker commits a `SavedPrediction` and the resulting `SavedForecast` in one record.
   On `live`, the gateway has the engines match the same orders meanwhile, and keeps the reports.
3. The strategy runs, and its steps are those of a run without prediction. The venue compares each order with the predicted one and releases
   the reports up to the watermark. They equal the saved ones, so the step needs neither an engine nor a commit.
4. The prediction fails at an order that differs, or at a watermark that passes a predicted arrival. The worker commits an empty
   `SavedPrediction`, restores the venue from its checkpoint as after a lost connection, and continues with dependent steps.

## Recovery argument

This section was written before the code.

**Claim 1: a prediction decides no byte.** The venue's reports do not depend on how orders are batched, and a report depends only on the
orders that precede it in the venue's merge order. The venue releases a report only if every predicted order before it has really arrived,
with equal bytes and arrival time, and the watermark excludes any other. The released reports are thus those of the real orders alone.
`next_report_time` is capped just after the next predicted arrival, so it remains a lower bound if that order never comes. The order id,
symbol and side in a saved report come from the predicted orders, so the worker derives them again from the real ones before delivery.

**Claim 2: every delivered input is on two disks.** Adding the `SavedPrediction` marks the session as having unsaved inputs, so nothing is
delivered before that record commits. After it, a report skips the commit only if it equals the next saved one, and a timer only if the
strategy's command equals a saved one. Everything else takes the old path.

**Claim 3: a restart continues without a gap, a duplicate or a contradiction.** Gateways and engines store nothing, and a prediction never
leaves its slice. Each `VenueCheckpoint` is therefore a state of real orders only, and no checkpoint of the strategy falls inside a prediction.

| The crash comes | The stream ends with | The successor |
|---|---|---|
| Before the prediction commits | The earlier state. Nothing of the prediction was delivered | Predicts again |
| While it holds | The prediction, and a prefix of its orders and reports | Adopts the rest from the stream, whatever its own source says. It restores the venue with the real and the remaining predicted orders. A report that contradicts a saved one halts the session with the cause `venue` |
| After it failed, before the fallback commits | The same. No report of a differing order was delivered | Reaches the same failure |
| After the fallback commits | The empty prediction, which voids the saved reports | Uses dependent steps |

A lost gateway or engine is the second row without the restart of the worker.

**The assumption.** In the second row, the predecessor may have delivered reports whose orders are saved only as predicted. A deterministic
strategy sends them again. A nondeterministic one may not, and that looks like a failed prediction: the session continues on another branch
and its stream is consistent, but the dead process saw reports that the stream lacks. Without prediction, the orders would have been
committed, and the restart would halt with `nondeterminism`. The span is at most the record in flight and the open one, 32 KiB each, and never
more than one prediction. The comparison of the paths still finds such a strategy. This is why both modes are opt-in.

## Options

| Question | Chosen | Rejected without building it |
|---|---|---|
| When a predicted report is delivered | After the gateway has received the equal order | At once, as a forecast report is, with the orders sent later in a batch. That removes the last round trip, but `live` would acknowledge orders that it has not sent |
| How the venue returns from a failed prediction | The restore that follows a lost connection. It matches at most a slice's orders again | A copy of the venue at each prediction, which correct predictions would pay for |
| After a failure | No further prediction | Resuming at a later order. Tokens and delays follow the order count, so one added order shifts all later ones |
| How an earlier run reaches the workers | The sequencer copies its orders into the journal, while the sessions already read them | Files in the launch message, which every machine would receive whole before the run starts |
| The predictor's feed | Its own books, from the journal | The host's ring. A worker waits for its predictor to pass the slice, and the predictor then needs a slice that a small window admits only after that worker has advanced |
| The predictor's output | A socket to its worker | A journal stream, which would replicate data that no result depends on |

## Measurements

`bench/prediction.py` checked the verdicts and totals of every run. CPU seconds are those of the nodes and workers, and include polling on 32 cores.
The 32-core rows are single runs of the first version, before the two changes under "Wrong guesses". "Failing" predicts from a run on another tape.

| Workload | No prediction | Earlier run | Predictor | Failing |
|---|---|---|---|---|
| One quoter with 100,000 steps, 16 M messages, 32 cores | 58.7 s, 533 CPU s | 10.2 s, 57 | 10.1 s, 55 | |
| 3% of the night, 32 cores | 33.1 s, 744 | 24.1 s, 424 | **55.1 s, 921** | |
| The same with another seed, alternately | 27.8, 23.1 s; 647, 565 | | | 26.9, 24.4 s; 631, 577 |
| One quoter with 12,800 steps, round trips of 2.2 ms, 2 cores | 68.8, 87.5, 117.9 s; 23-28 | 3.9, 8.6, 7.6 s; 3 | 4.0, 11.7, 8.2 s; 3-4 | |

The three runs of the second row had 14, 6 and 35 s of steal time. The last row used two network namespaces, joined by TUN devices with a delay. One had
the hosts and the gateway, and the other the replicas and engines. Other jobs kept the load average at 5 to 21, which explains the spread.

The final code, with the flushes of [shared-disk.md](shared-disk.md), ran once more on a 32-core VM. Only the run of 566 s had steal time, 32 s of it.

| Workload | No prediction | Earlier run | Predictor |
|---|---|---|---|
| One quoter with 2.14 M steps, 40 M messages | 566.2 s, 5,340 CPU s | 93.5 s, 571 | 82.5 s, 518 |
| 3% of the night | 19.5 s, 436 | 17.1 s, 304 | **24.8 s, 569** |

Both targets of 5x are met: 6.1x and 6.9x for millions of steps, and 7.5-17.6x with slow round trips. A
failing prediction cost -3% and +6%, against a limit of 10%. Copying the orders took 5 CPU seconds.

The quoter's commits fell from 100,201 to 330. Its live step fell from 580 us to about 60 us, of which 38 us is the wait for the gateway, including
the engines' matching. A round of match requests takes at most 128 orders of an instrument, so the engines' round trip is shared by 32 of its steps. In
the night, commits fell from 2.58 M to 113,000, but the run is then limited by the feed and the replays on the ten cores that are not reserved.

Without prediction, a step has a few more branches, and the venue appends two numbers per order. A backtest of 200,000 steps took 1.00-1.51 s of user
time, against 1.25-1.46 s for a build without this feature, in five alternating runs. The medians differ by 0.4 us per step, which is within that spread.

## Restarts, selection and confinement (0fe3100)

**Problem.** The full night took 485 s with predictors and 463 s without. Its `live` workers took 5,174 CPU seconds instead of 1,729, and its `sim` workers only 1,797
instead of 1,142. It advanced 1% in the 80 s after a host's kill.

**Cause.** A worker's CPU time includes its predictor's. The night kills the `live` host, and each successor's predictor started at `on_start` and built its own books from
the journal for the rest of the day. Without the kills, the excess is gone (second and third rows below). The full night was not run again.

`bench/night.py --scale 0.01 --seed 7 --strategies 100 --hashes`, on 10 cores of a machine with a load average of 40 to 100, so the times mean little. The first, second
and fifth rows ran alternately. All runs had the same export hashes.

| Predictors | CPU seconds of `live` workers | Of `sim` workers | Of the run | Commits | Seconds |
|---|---|---|---|---|---|
| None | 11.7, 12.0, 13.7 | 7.9, 7.5, 8.9 | 69, 71, 80 | 336,000 | 14.6, 14.3, 20.7 |
| Before | **22.5, 21.7, 21.9** | 8.5, 8.5, 8.6 | 77, 75, 75 | 46,000 | 13.9, 13.0, 12.4 |
| Before, `--no-kills` | 14.4 | 8.3 | 68 | | 12.8 |
| Recovery and the ring, for every session | 16.9, 18.4 | 9.3, 8.8 | 76, 79 | | 18.2, 17.1 |
| With the selection too | **13.4, 13.4, 13.3** | 8.2, 8.4, 7.7 | 68, 68, 65 | 54,000 | 13.2, 14.6, 11.2 |
| The same, `--no-kills` | 13.9 | 7.8 | 63 | | 10.5 |

The fourth row ran beside a build, and every role was slower in it. The longest stall of a `live` session fell from 2.3-2.7 s to 1.2-1.7 s, which is that of a default run.

**What remains.** The run is then limited by CPU: 65 seconds on 10 cores. In a profile of 0.5% of the night without kills, the predictors had 11% of the samples, and
`consume_feed_run` was their largest part, with 38%. The `live` workers had 17%, the replicas 13%, the gateways 9% and the engines 7%. Predicted steps keep their round trip to the gateway, which is
now the largest wait of the busiest sessions. Predictors remove waiting and hardly any work, so they pay only where cores are idle. The profile's advice tests that.

**Recovery.** A predictor has no checkpoints of its own. It gets a store that reads the session's streams and discards all writes, so `run_session` recovers it like a worker.
It sleeps until the worker has recovered and asks for the first block. The worker then waits and its host retains its slices, so the predictor can always join the ring.

| Rejected without building it | Why |
|---|---|
| Recovering beside the worker | The predictor holds the window while its socket is full, and a recovering worker or a follower does not read that. Both can then wait forever |
| Starting the process on demand | It would inherit the strategy's directory, environment and seccomp listener, of which a process can have only one |
| Selection by the share of time in commits | The relay delays sessions that are ahead on purpose, so ten sessions with 3,700 to 6,000 commits all waited 12.4 s. A count does not depend on the load |
| Failing a denied call with an error, and marking later blocks as not reproducible | Such blocks save no commit, so ending the predictor gains as much and costs less |
| A network namespace, or Landlock | Neither tells that a call was denied, and the predictor's own thread reads the journal over TCP |

**Not built.**

- The selection compares a session with 4 commits per slice, not with the run's busiest session. A predictor never stops, and a session without one still has a sleeping process.
- Without `on_save`, a restart replays the day twice in turn, and a late start stalls the host's window for one replay.
- A worker's `cpu_ms` includes its predictor's, with no counter for that alone.

## No round trip, and a start at a checkpoint (16d9ef2a)

**Problem.** At 704fc3c, 3% of the night took 14.4 s with predictors and 16.0 s without, on 32 quiet cores. Predicted `live` steps still made a million exchanges, each with two context switches on both sides.
One strategy's day waited 16 of its 31 s for the gateway.

**Design.** The gateway already matched the predicted orders in one exchange. It now returns that whole result, with the number of reports before each order. `BatchingVenue`, between `VenueClient` and the socket,
answers the following requests with the gateway's own class, `PredictedExchange`. The first request beyond the prediction carries all real orders as OUCH messages, and its reply must repeat the released reports.

This reverses the first row of [Options](#options). The objection was that `live` would acknowledge orders that it has not sent. It has sent them, as predicted orders with equal bytes and arrival times, and each delivered report has come
from its socket and from the gateway's matcher. A forecast report has the same standing. What changes is when a defect in the gateway's handling of real orders shows: at the end of the slice, and still before any wrong input.
`VenueClient` and the recovery argument did not change, because a restore resends all orders since the checkpoint, deferred or not.

| Change | Gain |
|---|---|
| No round trip, with [cheaper staging](step-cost.md#the-step-in-a-night) | At scale 0.03, 64,140 exchanges instead of 1.06 M. `live` workers with their predictors took 53 CPU seconds instead of 92, and gateways 14 instead of 33. The runs were on different machines, where `sim` took 46 and 51. All exports equal those of a default run |
| A predictor forecasts, encodes and digests nothing but its outputs | Not measured alone. Those functions had about a fifth of a predictor's samples |
| A predictor starts at a checkpoint that its worker writes for it | It had read the session's whole stream, and built its own books from the last periodic checkpoint on, in each of 300 processes. At scale 0.1, the night's kills had raised the replicas' CPU time from 54 to 102 s, and the run from 27.1 to 43.5 s. With the kills, they now take 58 and 62 s, and the run 30.2 and 33.0 s |
| A predictor is a fork of its worker | A Python predictor imports no installed library, and none needs `exec`. Not timed |

A worker writes that checkpoint only after the first checkpoint period, so that a short run whose `on_save` fails has the same result with and without predictors.

**A tenth of the night**, `--scale 0.1 --seed 11 --setting cluster.predictor=true`, on 32 cores. Every verdict was correct. The first two rows precede the start at a checkpoint, and are from another VM.

| Run | Seconds | CPU seconds | Stolen |
|---|---|---|---|
| Without the kills | 27.1 | 559 | 1 |
| With them | 43.5 | 690 | 4 |
| With them, and the start at a checkpoint (e5618075) | 33.0, 30.2 | 604, 563 | 15, 2 |
| The same without reserved cores | 32.4 | 582 | 9 |

**The target of 200 s for a full night is not met**; the first row extrapolates to about 260 s. What stands in the way:

- **CPU time.** 559 s fill the machine for 17.5 s. Each event is now delivered up to six times, which is about a third of that.
- **Reserved cores.** Pollers took about 210 s more, although the bulk stage limited the run. Without any reservation, the run was no faster: a commit of the sessions below then took 3.5 ms.
- **Sessions whose predictions fail.** The six nondeterministic strategies keep their steps. The busiest had 7,056, and waited 1.03 ms for each commit and 0.66 ms for its gateway, behind the others' large records and requests.

**One strategy's full day** with `--feed-from` and a predictor, on 8 cores as in [earlier-feed.md](earlier-feed.md#a-full-day), took **11.0, 10.4 and 10.8 s** at e5618075, against 30.6 to 32.1 s on another VM before.
Of `live`'s 9.1 to 9.6 s, it computes or waits for its predictor for 4.1, and waits 2.8 for the gateway and 2.2 for 3,033 commits.

**On 131 small machines**, the question was what limits a night whose steps need no round trip. One run of `--scale 0.05 --seed 7301 --no-kills` at f6655ed4 took **45.2 s**, with correct verdicts. 5b9f063 had taken 59 s on another cluster.

| | |
|---|---|
| Limit | 6.2 s, for 846 CPU seconds |
| Verdicts: half, 90%, last | 15.7, 16.4 and 44.8 s. Start-up took 3 s, and the sequencer 11.6 s |
| Cores until 90% | Computing 54%, sending 1.3%, disk 0.4%, waiting 33%, stolen 12% |
| Why the last were last | One core had the `sim` sessions of both strategies on 500 instruments, and was also the last to finish its replays. It computed for 38 s and received 991 MB. Their `live` sessions shared another core |

The target of 300 s for a full night would be 15 s here, so it is **not met**. The next step is to give each wide session a machine of its own when the run has predictors, because steps then no longer set the pace.

[predicted-nights](predicted-nights.md) continues with the full night.

## Wrong guesses

- **Orders are all that a step waits for.** A one-shot timer also needs a commit, and 59 strategies of the night use them. A prediction
  therefore has timers too.
- **A time decides which reports may be released.** The order link is FIFO, so orders of two steps often have one arrival time. The venue now tells how
  many reports precede each order.
- **`live` would remain the slowest path.** It sealed after 6 s, and its replay after 9.5 s. The relay defers a replay's record by 8 ms, which limits it to
  4 MB/s. It no longer does in a run with predictions. The gain was not measured on 32 cores.
- **A predictor is cheap.** 600 of them build their own books, which took 273 CPU seconds on those same ten cores, and made the night slower than no
  prediction. They may now use the lanes too, and the night is still slower. Predictors suit a few busy strategies, not a whole night.
