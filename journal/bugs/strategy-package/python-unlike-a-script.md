# Ordinary Python behaved unlike a script

**Found by** the testers of the verdicts, the feed and earlier leads, all models.

**Symptom.** A rotating log file gave `strategy`. `rglob` missed subdirectories. A constructor's cache file blocked the resume. `sys.exit` in a forked
child halted the parent's session. A write to a closed pipe killed the worker. Pickling an event halted the strategy.

**Cause.** In that order: the overlay took a renamed file for one that the machine lacks; omitted directories were symbolic links; the cache entered
the build only from the second command on; the child returned into Lomond's code; the embedded interpreter did not ignore `SIGPIPE`; and the value
types had no pickle support.

**Fix.** The overlay sees renames and deletions, and marks such a file for the machine's other processes, because the three paths rotate one log.
Omitted directories are listed as directories, and a recursive listing does not enter an unpacked build. A constructor that creates a file which could
enter its build is traced a second time. A forked child ends as a script does when its callback ends. `SIGPIPE` and `SIGXFSZ` are ignored, and the
value types can be pickled and copied.

**Cost.** Such a constructor runs once more before the first run.

**Test.** `tests/integration/python/test_script_behaviour.py`.
