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
