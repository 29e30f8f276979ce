# A race sentence gave the delay of another order's report

**Found by** `tests/report_checks.py` on `bench/night.py --scale 0.0005 --seed 7201`.

**Symptom.** The report of a replaced offer "was still 4.25ms away in sim". The report that arrived then was that of a bid.

**Cause.** Reports were paired by token, price and quantity, on the assumption that tokens agree until the first differing order. The other session can have sent
its own next order before that one, with the same token.

**Fix.** A report's identity also has its order's ID, symbol and side.

**Test.** `test_report_is_not_paired_with_that_of_another_order_with_its_token`.
