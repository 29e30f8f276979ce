# What a verdict may rely on

## Problem

Four kinds of run got a wrong verdict or cause, and the report made false statements. Each came from an assumption that was true for
a finished run of a self-contained strategy.

| Assumption | Counterexample |
|---|---|
| A stream is the same at every read | `diff` on a running run gave `adapter` or `venue` in 32 of 84 verdicts. The audit read records that the scan had not seen |
| Equal settings mean equal strategies | A file that the strategy read changed its order size ninefold between two runs. Each run's own replay had passed |
| Two equal replays prove determinism | Both had the same heap fill, so a read of uninitialized memory was blamed on `on_save` |
| A failure proves nothing | A replay that threw where its original had not gave `incomplete` |

## Decisions

**The scan fixes the records.** Every later reader of a session ends where the scan did. Skipping reconciliation for unsealed sessions would
have been shorter, but a real divergence in a killed run would then stay hidden.

**A check says what it read.** Its checkpoints and result have the count and digest of the session's records. The same comparison covers a check that
finished after the scan, and one that got wrong records from a relay's memory. Such a check is repeated from the journal, with a warning. Giving `adapter`
at once was rejected, because the stored session may be correct. The `replay` path needs no digest: it stores every input that it took, and the verdict compares them.

**Two runs are replayed again,** unless the strategy is bundled and so reads no file. This costs two replays per strategy in `diff` between runs with
different delays. Hashing the files that a strategy opens would avoid that, but misses databases and the environment.

**A checkpoint is blamed only if six replays agree,** two with each path's heap fill and system time, and if the run's own replay did not reproduce the
session. One random bit still passes that test once in 64 times. The verdict is `strategy` either way.

**An exception or crash on one side of equal inputs is `strategy`.** Timeouts, memory limits and builds that cannot be loaded stay `incomplete`, because they can depend on the machine.
Stored halts have only a cause and a reason, so the reason's first words select the kind.

## The report's commands

A test runs every command of every view for nine strategies and four planted defects of the venue and the adapters.

| Fault | Change |
|---|---|
| An uninitialized `bool` is true with the fill bytes of both `live` and `replay`, so Reproduce found no difference | `--as` selects the other side's process |
| Debug used the fill of `replay`, and left the recorded course before its event | `--until` uses the session's own |
| A breach or halt after a real divergence cannot be reached | It has a note instead of a command |
| `fill-after-cancel` missed a fill with the same delivery time as the input that caused the cancel | The search reads the inputs in order |
| A diverged replay halts on reports for orders that it never sent, and a replay repeats the halt of a restarted `live` | Neither is shown as the replay's own halt |

A page knows its location, but not whether its run moved with it. Commands that use the page's directory fail for a page that was copied alone, and probing
for a neighbouring file would end its self-containment. A moved page therefore names itself, and `lomond` looks for the run with its identifier in both places.

A strategy with unseeded random numbers can still match by chance, or differ at another event.
