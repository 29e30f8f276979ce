# A backtest accepted a tape that a run refuses

**Found by** the tester of the clients, a model.

**Symptom.** A delete of an unknown order, in a symbol that no strategy selected, gave status 2 in `run` and 0 in `backtest`.

**Cause.** For speed, a backtest's sequencer built no books, and each strategy validated only its own.

**Fix.** The sequencer always validates every order.

**Cost.** A backtest builds every book once more, including those that no strategy selects. That was not timed.

**Test.** `test_backtest_refuses_an_inconsistent_message_that_no_strategy_reads` in `tests/integration/parity/test_halt.py`.
