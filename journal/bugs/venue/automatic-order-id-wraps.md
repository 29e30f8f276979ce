# An automatic order ID wrapped to 0

**Found by** a tester, a model.

**Symptom.** After an order with the ID 2^64 - 1, `submit_order` returned 0, which means that nothing was sent, and sent the order.

**Cause.** The automatic ID is one above the highest so far.

**Fix.** That call now throws and sends nothing.

**Test.** `test_automatic_order_id_does_not_wrap`.
