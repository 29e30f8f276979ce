# A served client passed `max_peak_open_orders` with too many open orders

Found by the tester of outside clients, a model.

- **Symptom.** While two replicas were paused, a client sent 100 immediate-or-cancel orders and received nothing. Its `peak_open_orders` was 1.
- **Cause.** The stream puts an order after the last matched report, although that report had not committed, so the client could not have it.
- **Fix.** If reports were uncommitted when the gateway read an order message, a `DeliveredReports` entry with the committed count precedes that order.
  A first fix covered only Enter Orders, and a tester of the fixes, a model, showed that a cancel then hid the peak.
  The peak is still a lower bound, because the gateway cannot know when a client reads.
- **Cost.** A few bytes for each such order. A served peak no longer follows from the exports, which give only a lower bound of it.
  `tests/statement_checks.py` therefore reads these entries from the replicas.
- **Test.** `test_order_is_open_until_its_final_report_has_committed`.
