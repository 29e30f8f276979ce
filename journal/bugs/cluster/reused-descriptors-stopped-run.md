# A strategy that closed and reused descriptors stopped or held the run

**Found by** the tester of the core, a model.

**Symptom.** After `os.closerange(3, 256)` and some opened files, the host failed with "epoll_ctl: Invalid argument", or the run waited for that strategy without end (S9, D3).

**Cause.** Only the text of an error showed that the strategy had closed Lomond's descriptors, and a reused number gives another error or none. No timeout applied outside calls.

**Fix.** The process holds an unused file as a sentinel. Once that is closed, its errors are not the machine's or Lomond's, and `callback_timeout` without a call
counts as a crash outside calls. Halting as soon as the sentinel is closed was rejected, because some such sessions finish correctly.

**Second fix.** A strategy could close single descriptors and spare the sentinel. `FileDescriptor` now marks its number, and wrappers of `close`, `close_range`, `closefrom`,
`dup2` and `dup3` treat the closing of a marked one like that of the sentinel. The sentinel remains for direct system calls.

**Test.** `test_strategy_that_closes_and_reuses_descriptors_is_halted_alone`.
