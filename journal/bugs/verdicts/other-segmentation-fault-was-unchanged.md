# Another segmentation fault was `unchanged`

**Found by** the tester of the marks, a model.

**Symptom.** A trader repaired one null pointer, and the same tape then reached another, 869 events later. `--previous` marked that `unchanged`.

**Cause.** A halt by a signal records only the signal and the kind of input.

**Fix.** After a change of the build, such a crash is `unchanged` only at the same event index.

**Cost.** On a new tape, a known crash is `new` once after each edit. With an unchanged build, two crashes on two tapes still count as one. Recording the faulting function would settle both.

**Test.** `same-signal-elsewhere` in `test_only_the_same_crash_is_unchanged`. That case expected `unchanged` before.
