# A fill that both paths had was shown as missing

**Found by** the tester of the core, a model.

**Symptom.** The first differing fill showed `nothing` for `live`, which had that fill 7 ms later, behind another one.

**Cause.** After the first differing order, equal identifiers prove nothing, so the counterpart was only similar. The other event of the pair had an exact counterpart,
and the fill with the weaker one was called extra.

**Fix.** A fill is extra only if each similar fill of the other session is the counterpart of one of its own session's later fills.
Accepting every similar fill, as the tester proposed, would pair an extra fill with a later one of equal terms that both paths have.

**Test.** `test_fills_in_another_order_are_shown_on_both_paths_after_the_orders_differ`.
