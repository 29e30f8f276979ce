# The clock of a forked child jumped by 400 days

**Found by** the tester of the core, a model.

**Symptom.** A helper process with an idle timeout of one hour timed out at once on `live` and `replay`, so a correct strategy got the verdict `strategy`.

**Cause.** The clock is shifted while the call monitor shows a call. A forked child shares that page, so its clock followed its parent's calls.

**Fix.** A child keeps the shift that its parent had at the fork. It is read before the fork, because the parent may leave its call before the child first runs.
The real clock would not do for the child, which often receives deadlines from its parent.

**Second fix.** `multiprocessing.Pool` replaces a process from its own thread, whose clock is real, so the processes of one pool had different clocks. Once a call has forked,
every later child of the process has the shift. Shifting all children was rejected, because a strategy may fork from a thread to get the real time.

**Third fix.** A model that read the second fix suspected that it reached too far, and a test confirmed it: the child of an unrelated thread was 400 days behind that thread.
Now only a thread that the forking call starts after its fork, and that thread's own threads, pass the shift on. `multiprocessing` and `concurrent.futures` start theirs in that order.

**Tests.** `test_clock_of_a_forked_child_does_not_jump` and `test_standard_library_works_on_every_path`, with `replaced_pool_process` and `child_of_an_earlier_thread`.
