# `peak_open_orders` was wrong at equal delivery times

**Found by** the testers of client histories and of verdicts, both models.

**Symptom.** A strategy had two open orders, the summary said one, and `max_peak_open_orders = 1` passed. Faults changed the figure.

**Cause.** The scan has no feed, and assumed that an order follows every saved report with the same time. An acceptance and its fill share a time, and the order can lie between them.

**Fix.** In exactly that case, the worker writes a `DeliveredReports` entry before the order. Rebuilding the feed in the scan would have cost a replay for each session.

**Cost.** Session streams have version 6. Earlier streams lack the entry and keep their figures.

**Test.** `test_order_is_open_until_its_fill_is_delivered`.
