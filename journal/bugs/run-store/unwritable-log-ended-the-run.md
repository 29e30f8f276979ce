# A log that could not be written ended the run

**Found by** the testers of the operator's tools and of the feed, both models.

**Symptom.** With standard error on a full disk, a warning aborted the launcher. A host whose log reached `ulimit -f` died, as did each of its successors.

**Cause.** `fmt::print` throws when a write fails, also in the handler of `main`. A write beyond the limit raises `SIGXFSZ` before it can return an error.

**Fix.** Messages go through `print_diagnostic`, which ignores a failed write. Every process ignores `SIGXFSZ`, so such a write fails with `EFBIG`, which the journal reports and the logs ignore.

**Cost.** A C++ strategy that writes beyond the limit gets the error instead of the signal.

**Tests.** `test_unwritable_logs.py`.
