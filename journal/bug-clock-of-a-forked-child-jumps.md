# The clock of a forked child jumped by 400 days

**Found by** the tester of the core, a model.

**Symptom.** A helper process with an idle timeout of one hour timed out at once on `live` and `replay`, so a correct strategy got the verdict `strategy`.

**Cause.** The clock is shifted while the call monitor shows a call. A forked child shares that page, so its clock followed its parent's calls.

**Fix.** A child keeps the shift that its parent had at the fork. It is read before the fork, because the parent may leave its call before the child first runs.
The real clock would not do for the child, which often receives deadlines from its parent.

**Test.** `test_clock_of_a_forked_child_does_not_jump`.
