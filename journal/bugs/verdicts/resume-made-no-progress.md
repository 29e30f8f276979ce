# Resuming a CPU-heavy strategy made no progress, and did not say why

**How it showed.** A run that `--timeout` stopped and that was resumed six times got no further than 36%. Each stop said only that the same command resumes the run.

**Measured.** A Python strategy with 200,000 messages, six attempts of 2 s each. Its `live` session had saved 55, 79, 79, 79, 79 and 79 signals after them. With `on_save` and `on_load` it
had saved 59, 59, 67, 67, 79 and 79, because no attempt reached the first checkpoint. `replay` saved none.

**Cause.** Recovery computes a session again from its last checkpoint, or from `on_start`. The replays never use a checkpoint.

**Not changed.** More frequent checkpoints would let `sim` and `live` advance, but the verdict needs the replay, which must fit in one attempt. A replay that restored checkpoints
could lose the same state as `live` did, and would then certify a strategy whose `on_save` is incomplete. Suspending the timeout during recovery would break the deadline of a batch job.

**Fix.** The stop's message and the report give the progress of this attempt and the one before it, the slowest strategy, and the reason.

**Test.** `test_timeout_says_that_a_slow_strategy_starts_again`.
