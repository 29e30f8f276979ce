# `diff --orders` gave a client's order the time of the preceding report

Found by the tester of outside clients, a model.

- **Cause.** The gateway cannot know when a client sent an order, so the stream gives it that time, and the command printed it.
- **Fix.** It prints the order's arrival time.
- **Test.** `test_orders_with_another_firm_or_capacity_differ`.
