# A spawned process could not import the strategy

**Found by** the reviewer of the stated limits, a model.

**Symptom.** With the start method `spawn` or `forkserver`, a child of `multiprocessing` failed on a function of the strategy's file, which halted a correct strategy.
It also imported the strategy's other modules from their current files instead of the build.

**Cause.** The child is a plain interpreter. It had neither the module `__strategy__`, nor `lomond`, nor the build's overlay.

**Fix.** The plugin is also an extension module. The name of the main module, which `multiprocessing` pickles for each child, loads it there and installs finders for the archived copies.
The first attempt aborted in the child, because `PYBIND11_EMBEDDED_MODULE` refuses a running interpreter.
The tester of this fix, a model, found random string hashes in the child, so a strategy's process now also sets `PYTHONHASHSEED`.

Replacing `spawn` by `fork` would break the threaded programs that choose it. Patching `multiprocessing` would need its import in every strategy.

**Test.** `test_spawned_process_runs_the_archived_code`, which replays after editing both source files.
