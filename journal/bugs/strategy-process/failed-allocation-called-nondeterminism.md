# A failed allocation was called nondeterminism

**Found by** the tester of the core, a model.

**Symptom.** Under `ulimit -v`, a deterministic strategy with a leak got the verdict `strategy` instead of `incomplete` (P4).

**Cause.** The allocation failed at another event on each path, and `MemoryError` counted like any exception on equal inputs.

**Fix.** `std::bad_alloc` and `MemoryError` halt the session like an exceeded limit, which proves no divergence. The reason keeps the traceback.

**Second fix.** The tester of this fix, a model, found that the loader replaced the exception's type in a constructor. It now lets `std::bad_alloc` pass. A strategy can also
turn a failed allocation into a crash or any exception, so the wrappers of `malloc`, `calloc`, `realloc`, the aligned allocations, `mmap` and `pthread_create` set a flag
in the call monitor. A later exception or crash of that process gets the prefix "after a failed allocation", and proves no divergence.

**Cost.** A process that has recovered from a failed allocation gets `incomplete` instead of `strategy` for an unrelated exception. Halts that earlier builds stored keep their verdict.

**Tests.** `test_failed_allocation_on_one_path_is_no_divergence` and `test_consequences_of_a_failed_allocation_are_no_divergence`.
