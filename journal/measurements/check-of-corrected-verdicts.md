# An independent check of the corrected verdicts and statements

A model that wrote none of the corrections used commits d17ee6b and ebc1487 as a trader would, on a loaded machine with 32 cores. *Before* is release 5b9f063.

| Subject | Tried | Result |
|---|---|---|
| Shifted clock | 20 correct strategies, as root and as `nobody`: `sem_timedwait`, `clock_nanosleep`, asyncio, timers, SQLite, numpy, `date`, `faulthandler`, file times | 14 passed, before 12. Three compared [a file's time](../bugs/strategy-process/file-time-met-shifted-clock.md) with the clock, which is corrected except under `/etc`. `ftime`, a raw `clock_gettime` and the boot time in `/proc/stat` still get `strategy`, as before |
| | 9 seeds from the time: seconds, hours, dates, with `logging` or numpy, in a static initializer | All get `strategy` |
| `--previous` | A comment, a repair and a relaxed limit, on the same tape and another; other exceptions; a run of the release; a missing directory | Right, except for [another segmentation fault](../bugs/verdicts/other-segmentation-fault-was-unchanged.md) |
| Timestamps | One 3 hours late, one of 0, 50 ms of jitter, a descent in steps of 10 ms, two days in one file | Refused with both messages, or counted in `tape info` and the report |
| `serve` | A client with random quantities | The output says "venue audit", and that it is no parity verdict |
| `noexec` | A local run with such an output directory | The message names it |
| A crash that does not recur | `abort` and `_exit(0)` | In the table, the summary and the report |
| Progress | `wall.start_time`; one of 8 namespace machines cut off | It advances evenly; it stands still for 4 s. The 700 s were not reproduced |
| Large packets cut during the verdicts | Ten runs in a row | All finish |
| `--timeout` and a resume | A slow Python strategy | The stop gives the progress and the reason |
| Sentences, plots, debugging | 40 seeds of a quoter, whose printed sentences were read; a crash on a fill after a cancel | None misleads; both debug commands stop at that fill |
| Equal messages on two tapes | A subset of the symbols, with feed loss; other tracking numbers | `identical` |
| | Renumbered stock locates | `venue` at the listing, with `stock_locate: 2 / 302`. A strategy receives the locate as `instrument_id`, so that is true |
| Opening hold | Two replaces, one exactly at `Q`, a lower price, fewer shares | All keep the hold. Before, three filled at the offer |
| Report in Chromium | A link with a glob, an order and a late row; long names; *Where the time went* | Right. The filters had moved to the middle of the header, which is corrected |
| `lomond profile` | Running, stopped, resumed, finished and served runs; 8 namespace machines with one lost; a backtest; a run of the release | As documented |

## Found and not changed

- Two `strategy` verdicts without a halt are `unchanged`, even if other outputs diverge.
- A strategy that is nondeterministic only sometimes can get `fixed` after any edit, if it passes the same tape by chance.
- A compressed copy of the failing tape gives `not_triggered`, because the hash covers the file.
- On the wall clock, `status` says "waiting for strategy" while the run only waits for the clock.
- In its first seconds, the profile counts too few cores, such as 29 of 32: it divides the measured time of the cores by a duration that includes the start.
