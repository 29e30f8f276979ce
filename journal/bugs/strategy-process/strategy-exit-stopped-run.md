# One strategy's exit stopped the whole run

**Found by** a tester of the fixes, a model. It was a regression from [the fix for machine faults](../cluster/machine-fault-halts-strategy.md).

**Symptom.** A callback that imported a module outside its build, or called `errx(2, ...)`, failed its host and left correct strategies `incomplete`.
So did looking for a directory that the strategy had removed.

**Cause.** The host took status 2 or 3 after a log line with `lomond: ` for an error of Lomond's own. `rmdir` did not count as a write.

**Fix.** The process sets a flag in its `CallMonitor` where Lomond's code fails. The host requires that flag, unless no call has begun. `rmdir` is a write.
An error about a closed or leaked descriptor is still recognized by the exception's text, because `Error` has no error code.

**Tests.** `test_exit_with_an_error_message_halts_only_its_strategy` and `test_directory_that_the_strategy_removed_is_not_missing`.
