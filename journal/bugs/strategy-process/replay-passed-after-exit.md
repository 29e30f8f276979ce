# A replay passed when the strategy ended the process

**Found by** the tester of the operator's tools, a model.

**Symptom.** After `os._exit(0)` in a callback, `replay` printed nothing and gave status 0.

**Cause.** The strategy runs in the command's process, for the debugger's sake.

**Fix.** During a replay, the four exit functions of the C library give status 3 and a message. A child process would have needed debugger settings.

**Test.** `test_replay_is_incomplete_if_the_strategy_ends_the_process` in `tests/integration/python/test_script_behaviour.py`.
