# Verdicts that a desk can act on

## Problem

The first divergent event of `environment` was nearly always the midnight system message, so the book, the replay command and the
time axis of the plots pointed at nothing. The offered command stopped before the divergence and printed that all outputs matched.
A Python strategy had no way into a debugger.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The event index of a fill | Expand the feed from the last mark while judging, up to 131,072 events per strategy; or let `replay` resolve the report's sequence | `--until-report`, which costs the run nothing |
| The race sentence | That of the leading order or fill; or that of the fill whenever there is one | The fill. The first option was tried, and replaced "filled 300us after the cancel" by "the times of their inputs differed" |
| Python debugging | Trace every callback; or handle the `SIGTRAP` that `--until` already raises | The handler. Python runs it on entering the next callback, so delivery is unchanged |
| Shared delays | Always share within an entry; or share environment lists by default and other lists on request | The second, because the first changes the results of existing sweeps |
| New export columns | In every row of every run; or only where they apply | The first made `inputs` in `jsonl` 37% larger (4.43 to 6.05 MB) and changed the exports of stored runs |
| Auction and regulatory messages | A new callback and a larger event; or new types in the unused fields of `MarketEvent` | New types, because plugins fix both layouts. `get_code` stays the ITCH type, which no system event or trading state uses |
| On-open and on-close orders | In the held queues; or in a list of their own | A list of their own. An on-close order outlives a hold, and must not block the opposite side through the self-match rule |

## Cost

The book at the first trading difference is the only new read for a strategy that does not halt. These are CPU seconds of an unoptimized
build on a loaded two-core machine, in alternating runs. It costs up to about 16 ms per `environment` strategy. A full night was not measured.

| Work | With the book | Without |
|---|---|---|
| Judging 12 strategies, 60,000 messages | 0.54, 0.49, 0.57 | 0.47, 0.47, 0.45 |
| `diff` of 4 strategies, 3 million messages | 0.27, 0.29, 0.31 | 0.29, 0.26, 0.25 |

## Trial

300 strategies ran on 60,000 messages with `max_peak_position = 800`. Two Python quoters had a planted latency defect.

| Defect | Rank | Evidence in the report | In `pdb` | Peak position difference, before and after the fix |
|---|---|---|---|---|
| Assumes that the acknowledgement precedes the next tick | 1 | Peak position 3,965, and 77 open orders | 34 open orders, of which it tracked one | 3,795 and 0 |
| Ignores a fill that crosses its cancel | 2 | No breach on this short tape. The next strategy's difference was 100 | The skipped position update | 565 and 100 |

The first guess was that the first differing order would lead to both defects. For the second it was a harmless race at event 849, while the
ignored fill was event 365. The report therefore also offers `--until-report fill-after-cancel`. The debugging and the rerun used subsets of the 300.

## Views from real runs

The views of most halts and of `venue` and `adapter` were first tested by editing one field of another verdict's data. All passed. Screenshots of
real runs, and running each offered command, then showed these faults:

| Fault | Change |
|---|---|
| The headline of a Python failure ended at "Traceback (most recent call last): …" | It has the exception |
| A halt in a constructor, `on_start`, `on_save` or the transport showed the next input as its own | A halt stores `is_at_input`. Parsing the reason was rejected, because it contains the strategy's own text |
| The command for a failure in `on_save` or `on_stop` never made that call | `replay` makes it |
| `--pdb` stopped in the loader instead of `on_start` or `on_save` | pdb skips the loader's module |
| A defect of Lomond offered to debug the strategy | The view says whose defect it is, and offers a bundle |
| A fill showed the time in force "immediate or cancel", among eleven differing fields | Events of different types highlight only the type |
| The report of `serve` had "strategies", send times of 00:00:00, and no way to the client's tokens | It has clients, omits those times, and offers the exports |

The first version of `is_at_input` was lost where `replay` inherits the halt of `live`, so one halt appeared twice.

## Outside clients

Five places tested whether a session was an outside client's, and two more should have: `diff` gave a P&L difference of 0, and `replay` reported an
unknown strategy type. `SessionCoverage` now states once what a stream records. Deriving it from a run's list of paths was rejected, because a reader with only
`live` need not be that of `serve`.
