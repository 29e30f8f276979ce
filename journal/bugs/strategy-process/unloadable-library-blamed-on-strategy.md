# A machine that could not load a library halted the strategy

**Found by** a tester, a model.

**Symptom.** With the output or data directory mounted `noexec`, every session of a C++ strategy was sealed as the strategy's failure, with "failed to map segment".

**Cause.** A failed `dlopen` was invalid input also in a worker, although the launcher had loaded the same bytes. An `ImportError` was an exception of the constructor.

**Fix.** In a run, a failed `dlopen` of the strategy, an `ImportError` of its constructor and a linker error of `ctypes` are errors of the machine. That covers a missing or older
system library too. The host fails and moves, or a local run ends with status 3 and can resume. The message names `noexec` if the directory has that option.

**Second bug.** The new test crashed in `malloc`, depending on the length of a path. The first call of the wrapped `realloc` looks up the C library's with `dlsym`, which frees the state of
`dlerror`, and that first call can come from inside `dlerror`. The wrappers are now resolved when the program starts.

**Tests.** `tests/integration/cluster/test_unloadable_strategy.py`.
