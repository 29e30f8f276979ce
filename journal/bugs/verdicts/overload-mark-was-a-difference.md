# `diff --orders` called equal orders different after an overload

Found by the tester of outside clients, a model.

- **Symptom.** Two clients sent the same messages, and the venue refused some of one client's orders with `a`. The result was `different_orders`, with two equal rows.
- **Cause.** The gateway marks such an order by overwriting its display option, which the comparison included.
- **Fix.** The comparison omits that field if either order has the mark, and its explanation says so. The original option is not stored, and had no effect.
- **Test.** `test_overload_is_no_difference_of_order_messages`.
