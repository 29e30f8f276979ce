# A caught allocation failure hid a later divergence

**Found by** a model that read [the fix for failed allocations](failed-allocation-called-nondeterminism.md), and confirmed by a test.

**Symptom.** After a strategy had handled a failed `mmap`, an unrelated exception on one path gave `incomplete` instead of `strategy` (V5).

**Cause.** The flag for a failed allocation lasts as long as the process.

**Fix.** A failed request for reserved huge pages no longer sets it. Allocators make that request routinely, and its failure says nothing about free memory.

**Not covered.** No fix is possible for other failures. A strategy that stores `None` after a `MemoryError` and uses it in a later callback makes the same calls, and raises on the same
path, as one whose exception is unrelated. Clearing the flag after each call would call that deterministic strategy nondeterministic. `incomplete` is true of both, fails the night, and quotes the exception.

**Tests.** `test_probe_for_huge_pages_hides_no_divergence`. `test_exception_after_a_caught_allocation_failure_is_a_divergence` is expected to fail.
