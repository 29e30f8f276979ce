# A race sentence said that both sessions had the same reports

**Found by** `tests/report_checks.py`, for one of the 300 strategies of a short night.

**Symptom.** "Both sessions had received the same reports", although `live` had five at its decision and `sim` had eight.

**Cause.** Reports that followed the deciding input with the same delivery time cancelled the other side's copies before they were excluded.

**Fix.** The deciding session's reports count as received by their position among its inputs.

**Wrong guess.** The check also rejected sentences because it ignored a described fill's price, and took an order that was already paired for a counterpart.

**Test.** `test_report_behind_the_deciding_one_is_not_received_although_it_has_the_same_time`.
