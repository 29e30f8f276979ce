# An error beside a computed verdict kept it from being published

**Found by** a model that read the code.

| Cause | Fix | Test |
|---|---|---|
| A failed write to `pending-results/` threw before the verdict was published | Errors of these files are logged | `tests/integration/parity/test_saved_results.py` |
| Damage before the arrival stamp of a client's order threw while its breach was described, so no client got a result | The breach says "after" the preceding report | `KeepsTheBreachOfAClientWhoseArrivalStampIsUnreadable` |
| Each strategy's verdict read the tape's hash again, and so depended on another journal group | A reader keeps a hash that it has found | `ReadsTheTapeHashOnce` |

`verify` of an earlier backtest with an inconsistent message was right, and now has the test `VerifiesASessionBesideOneThatHaltedBeforeAnInconsistentMessage`.
