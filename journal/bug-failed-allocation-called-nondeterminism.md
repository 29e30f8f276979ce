# A failed allocation was called nondeterminism

**Found by** the tester of the core, a model.

**Symptom.** Under `ulimit -v`, a deterministic strategy with a leak got the verdict `strategy` instead of `incomplete` (P4).

**Cause.** The allocation failed at another event on each path, and `MemoryError` counted like any exception on equal inputs.

**Fix.** `std::bad_alloc` and `MemoryError` halt the session like an exceeded limit, which proves no divergence. The reason keeps the traceback.

**Remaining.** A strategy that turns a failed allocation into another exception or a crash still gets `strategy`, and so do halts that earlier builds stored.

**Test.** `test_failed_allocation_on_one_path_is_no_divergence`.
