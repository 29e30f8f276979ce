# A strategy's write to a wrong descriptor destroyed a backtest

**Found by** the tester of the core, a model.

**Symptom.** A callback wrote a log line to descriptor 5. The backtest ended with "the journal lacks the hash of the tape", and no strategy had a result (S6).

**Cause.** That descriptor is the journal file of all strategies. Lomond uses only `pwrite`, so its position stayed 0, and the line overwrote the first frame.

**Fix.** The position is now the file system's highest offset, at which `write` fails. A high descriptor number would only make the damage unlikely. Opening the file for each
append would stop the whole backtest once a strategy has leaked all descriptors.

**Test.** `test_stray_write_to_the_descriptor_of_the_journal_fails`.
