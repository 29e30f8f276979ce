# Reconciliation

## Problem

The first design simulated the left build twice, under each side's environment. It had three faults:

- `diff new:live old:sim` gave `environment` for a build with a defect on late acknowledgements. The new build reproduces
  both runs, because the quiet environment never triggers the defect. The old build was never run. The other argument order gave `strategy`.
- The simulations ran strategies on unsaved inputs, which was an exception to P2.
- Each simulation makes one exchange with the venue per dependent step. A night in which all 300 strategies have two
  environments has 40 M steps per path, and the simulations shared the window of the `sim` hosts.

## Options

| Option | Work beyond the three paths, with equal settings | Outcome |
|---|---|---|
| Simulate both builds under both environments | Two feed deliveries, two matchings step by step, two session streams | Not built: it fixes only the first fault |
| Replay and audit after the run | One feed delivery, two matchings in batches, and book building per strategy | Only for checks that a run did not store, because all of it would follow the last seal |
| Replay `sim` as a fourth session | The same, with a copy of the session's stream | Not built: only the result is needed |
| Replay and audit as followers on the `replay` hosts | One feed delivery, two matchings with one exchange per slice, one more book index per host | Chosen |

A check stores only where it first disagreed, and what it expected there. The event, its context and the cause are derived
later from the session's stream, starting at the marks before that point. A passed check therefore costs the verdict step
one short stream, and that step scans three session streams per strategy instead of five.

## Details that decide correctness

- The induction from the two checks to a closed simulation needs equal feeds, and a session that reached the end of the tape.
  A session that loses its last feed events has correct digests, so both replays test that no input remains.
- An audit needs a bound on the arrival of later orders. The orders alone give none while a strategy is idle, and its
  audit would hold the host's window for hours of tape. The audit uses the promise in each `VenueCheckpoint`, and aborts if an order breaks it.
- The replay of `sim` writes no checkpoint of the strategy. If `on_save` omits a member, `sim` and its replay could both
  lose it and agree. The price is that a restarted `replay` host starts at slice 0.
- Under changed rules, different outputs prove nothing, even if a setting changed too. Two replays of one session, with
  each side's settings, follow the same rules, so their difference does.
- Fees change no event. The replay returns its P&L, and the two sides' settings are compared on the same fills.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A stored wall-clock run cannot be reconciled once the matching rule changes | The audits of both stored runs pass, because their orders meet none of the changes | A changed rule matters only if a check fails |
| The first output of the event at which a recovery halted is the one that differed | In the test it was the second | The divergence shows the input, unless a replay finds the output |

## Measurements

These are single runs of an optimized build on a 2-core machine that other jobs overloaded, so only CPU times mean anything.

`bench/night.py --scale 0.003 --seed 91 --strategies 40 --engines 4 --no-kills` has 5.4 M feed events and 52,000 order
messages per path, and gave no wrong verdict. Each figure includes the start of 40 processes.

| Workers | `live` | `sim` | `replay` | `replay-sim` | `audit-sim` | `audit-live` |
|---|---|---|---|---|---|---|
| CPU seconds | 5.6 | 3.3 | 2.6 | 1.1 | 0.9 | 2.2 |

The followers of `live` do the same work as those of `sim` and cost over twice as much. The likely cause is that they were
caught up and fetched many small batches; it was not profiled.

For one quoter with 3 M feed events and 49,000 order messages, a backtest takes 1.1 CPU seconds. In a profile of `diff`, an
audit takes 0.64 s and a replay 0.53 s. Over half of each is reading the feed and building books, which a host does once for all its workers.
