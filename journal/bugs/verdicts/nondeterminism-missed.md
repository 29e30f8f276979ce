# Pointer order and a constructor's exception were not reported

**Found by** the testers of the verdicts and earlier leads, both models.

**Symptom.** A strategy that sent orders in the order of a `std::set` of pointers was `identical`. An exception in only one path's constructor gave
`incomplete`. The manual also promised a fixed order of sets, which unpickling changes.

**Cause.** Address randomization keeps the relative order of heap blocks. Every failure of a constructor was converted to invalid input.

**Fix.** In a strategy's calls, blocks of one size come from a sorted batch: descending on `live`, and ascending in replays. Stored runs replay
without that, by version 1 of the rule `allocation`. An exception of an archived build's constructor is the failure of a call. The manual says to sort
a restored set.

**Cost.** Allocations in those calls are slower, by an amount that was not measured. The order of blocks of different sizes, of blocks above 64 KiB
and of small Python objects does not vary.

**Test.** `tests/integration/runtime/test_pointer_order.py`, and `test_exception_in_the_constructor_of_one_path_is_a_divergence` in
`tests/integration/python/test_script_behaviour.py`.
