# A fill that both paths received was called one-sided

**Found by** the check of the report's statements, on the night with seed 73102.

**Symptom.** A race sentence said that only `sim` had received a fill of 82 shares. `live` had received the same fill of that order.

**Cause.** Reports were matched by their token. The fill followed a replace in `sim` and preceded it in `live`, so its tokens differed.

**Fix.** Fills are matched by their `client_order_id`.

**Test.** `test_fill_on_either_side_of_a_replace_is_received_by_both_paths`.
