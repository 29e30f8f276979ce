# A distant order with equal terms hid the first differing order

**Found by** `tests/report_checks.py` on `bench/night.py --scale 0.0005 --seed 7202`.

**Symptom.** A fill that only `live` had made it send a new order. The summary omitted that order, and named a later replace of `sim` as the first difference.

**Cause.** `sim` sent an order with the same terms 650 ms and twelve messages later. That counted as the counterpart, so the other event of the pair was called the extra one.
A quoter repeats its prices often enough for this to happen by chance.

**Fix.** The earlier order of a pair is omitted only if the other session sends it as its next message. Otherwise the pair shows both orders, and its race is that of the earlier one.
Requiring equal send times would undo the case of an extra cancel, since a late report delays the order that follows the cancel.

**Test.** `test_earlier_order_is_not_hidden_by_a_distant_order_of_equal_terms`.
