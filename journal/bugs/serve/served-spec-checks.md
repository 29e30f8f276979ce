# `serve` checked its strategies, and missed a late start time

Found by the tester of outside clients, a model.

- **Symptom.** An invalid strategy gave status 2, although the command ignores strategies. A `start_time` after the end of a tape
  above 256 MiB gave status 0.
- **Cause.** The strategies were discarded only after their checks. The check against the journalled tape was missing.
- **Fix.** The command does not parse strategies, and runs that check when the tape has ended.
- **Test.** `tests/conformance/test_served_spec.py`.
