# `diff --orders` ignored firm and capacity

**Found by.** The tester of outside clients, a model.

**How it showed.** Two served sessions whose orders differed only in firm or capacity were `same_orders`.

**Cause.** Those fields are in a separate entry of the session stream, which the reader of orders skipped.

**Fix.** The reader attaches them to the order, the comparison includes them, and the explanation quotes both.

**Test.** `tests/conformance/test_order_attribution.py`.

**Follow-up.** The tester of the report's fixes, a model, found that a client's order then differed from a strategy's, which has no firm. They are now compared
only if both orders have them.
