# A missing file in a child of vfork hung the strategy

**Found by** a model that read the path hook, and confirmed by a test.

**Symptom.** `subprocess.run(..., cwd=...)` below a directory that the machine lacked blocked the strategy's next file operation until `callback_timeout`. The reason did not name the file (S16).

**Cause.** Python changes the directory in a child of `vfork`. That child exited inside the hook, whose mutex it shares with its parent.

**Fix.** The exit releases the mutex. That alone would show the strategy an ordinary failure of its child on one machine, which can give the verdict `strategy`. The child therefore
also records the missing file and kills the strategy's process, which halts like one that has looked for the file itself.

**Test.** `test_missing_directory_of_a_child_halts_the_strategy`.
