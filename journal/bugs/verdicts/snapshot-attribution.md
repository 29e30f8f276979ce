# A snapshot gave an order another instrument's MPID

Found by the tester of outside clients, a model.

- **Symptom.** Two instruments of one partition had orders with the same reference. GLIMPSE sent both as attributed, although only
  one was.
- **Cause.** Attributions were keyed by the reference alone.
- **Fix.** The key includes the locate.
- **Test.** `test_snapshot_attributes_equal_references_by_instrument`.
