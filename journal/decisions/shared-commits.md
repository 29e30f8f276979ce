# Commits that a session does not need

## Problem

A night lasts as long as its busiest session's commits, on every cluster. [step-cost.md](step-cost.md) had called their number a floor: 93% of a quoter's commits followed new orders, and a forecast of any length saved 1.6%.
That counted the steps that *had* orders, not those whose orders caused them. Classifying the 100,500 exchanges of `adapters_steps` by their reply, before the last two changes below, gave:

| The exchange has | Share |
|---|---|
| Orders, and a first report that is due at the barrier | 89.9% |
| Orders, and no report: a replace or cancel crossed a fill. Six in seven still committed, for a new forecast | 6.3% |
| Orders, and a first report that is due later, because the first order got none | 2.7% |
| No orders: a fill beyond the forecast, or the end of a slice | 1.1% |

## Changes

The counts are of 60 quoters in `adapters_steps`, and are exact. Each row includes those above it.

| Change | Commits | Bytes per record |
|---|---|---|
| Before | 104,411 | 51 |
| The venue stops a forecast at the size that the session saves (cbf6d441) | 104,828 | 50 |
| **An order voids only the forecast reports from its arrival on** | 101,453 | 52 |
| **A forecast has one more report** | 99,705 | 60 |
| **A report or forecast commits only when a report of it is due** (30c3df93, with the two above) | 95,029 | 63 |
| **A message for an order whose final report is pending needs no exchange** (9a294b08) | 94,900 | 62 |

- **Keeping reports.** A fill takes up to 29 ms to arrive. An order in that time discarded it, although it had already happened at the venue, so the step came at the fill instead of at the order's acknowledgement.
  The strategy's answer to the fill then needed a step of its own. The kept reports enter the stream before the order, so readers and checkers did not change.
- **Late commits.** Any new entry used to block all inputs, also the feed events before its first report. `Session` now tracks the index of the first unsaved report. The queue stops before that report instead of handing it out,
  because the driver may first exchange the orders sent since, and a checkpoint in that reply must find no input outside the queue.
- **Ignored messages.** Without its commit, such an exchange made a `live` worker wait for the gateway. The session now relies on the documented rule that a final order's messages get no reply, and only for reports that came from the venue.

| Rejected | Result |
|---|---|
| Two more reports; any number | 99,594 and 99,590 commits against 99,705, for 65 and 70 bytes |
| Forecasts 3 and 10 times as long | 99,715 and 99,771, for 76 and 125 bytes |

## In a night

`bench/night.py --scale 0.1 --seed 4677 --no-kills` on 32 cores, without predictors. The earlier build lacks these changes and those of [step-profile.md](../measurements/step-profile.md). The runs alternated, and all verdicts were correct.

| | Before | After |
|---|---|---|
| The busiest session's commits: `live`; `sim` | 58,540; 58,569 | 53,018; 52,407 |
| All commits; exchanges with a gateway | 7.81 M; 3.58 M | 7.44 M; 3.39 M |
| Journal per copy, GB | 1.00 | 1.03 |
| Night, s | 51.5, 56.5, 42.7 | 49.5, 42.8, 38.8 |
| CPU seconds | 960, 1,004, 861 | 938, 861, 808 |
| Stolen seconds | 16, 58, 6 | 22, 11, 3 |

The counts repeat, but the times follow the host, which grew quieter and so favoured the second of each pair. Two further runs with 4 and 3 gateway threads instead of 6 took 36.3 and 34.4 s, and 780 and 705 CPU seconds,
with at most 1 s stolen. They had no control on the quiet host, so the default stayed. Separate machines were not measured. A night of 60 strategies at scale 0.003 with its kills has the same export hashes as at e8846b8c.

## Not built

- **Keeping the forecast after an ignored message.** It might save 1% more. Both checkers of saved reports would have to know which messages the venue ignores.
- **One-shot timers** are 8% of all commits, and the strategies that use them now come close to the busiest quoters. Only a guess of the next deadline could save one ahead, and it would fit one bundled strategy.
- **A checkpoint's own commit**, 0.4% of a quoter's.
