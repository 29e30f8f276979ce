# The independent promise check

## Problem

`lomond verify` and the diff read the journal with the code that wrote it. They cannot see an input that a strategy
received and the journal lost, or a restarted worker that saw other inputs than its predecessor.

## Design

A strategy plugin writes one file per worker process, and a Python checker compares the files with each other, with the
tape and with the replicas' disks. Comparing exports alone would miss all three planted journal bugs in virtual time,
where a run that lost records computes them again.

Faults that are triggered by polling can miss a run that lasts 3 s. A longer tape only makes that less likely, and costs
CPU time. Instead the plugin blocks at a tape time that the test sets in shared memory. That also makes
`commit_on_one_acknowledgement` deterministic: two replicas are paused while workers are blocked inside a slice.

## What it found

The first runs in virtual time found no product defect. The wall clock had three:

| Defect | Symptom | Fix |
|---|---|---|
| A recovered `live` worker resumed at its frontier, but its predecessor had delivered and released later ticks | Skipped feed events; the next recovery halted the session | Deliver all stamped inputs from the journal before switching to ticks |
| A `replay` checkpoint lacked the pending delivery stamps | Two incarnations disagreed at the first row after the checkpoint | No checkpoints on the wall clock, as for `live` |
| The thread that builds ticks also advanced the host's window demand | Deadlock after a stall, once that thread reached the end of the window | The host's event loop derives the demand from the workers' positions |

Review found two more in the launcher. A replica that restarts while a peer has failed for good can never recover, and
the run hung instead of reporting that. A run could also finish before a wiped replica had recovered.

## Served sessions and machines

Outside clients record every sequenced packet while each role fails. After a disconnection they reread 50 messages and resend
their whole batch, so both a changed message and a repeated effect show. Runs with `--cluster` use the strategy checker unchanged,
with one network namespace per machine. A power-off deletes the link before it kills anything; killing alone sends a FIN, which
had hidden the hang in [review.md](review.md#half-open-connections). Both defects that the reading found there fail these tests
on the first release.

## Wrong guesses

- The checker's token bucket first expected reason `t` for every order that finds it empty. After the close, reason `C`
  takes precedence, and an order with that reason still takes a token if there is one.
- An injected connection reset looked as if it would close the supervisor's connection and so restart the node. It does
  not, because that connection receives nothing. The partition test asserts that only replicas restart.

## Forecasts

Once a committed forecast counted as saved, both P2 checkers were weaker than before. The simulation compared only counts,
so a forecast that an order had voided could cover any unsaved report. The promise check could see an early delivery only
if a fault happened to fall between that delivery and the next commit.

The simulation now compares each delivered report with the saved one, and both checkers discard a forecast at the next
order. The promise check also requires that the first record with a report has a frontier at or below the report's event
index, which needs no fault. Both fail on the planted bug `unsaved_forecast`. A first attempt took the row number for
the event index and flagged correct runs, because feed events without a callback have no row.
