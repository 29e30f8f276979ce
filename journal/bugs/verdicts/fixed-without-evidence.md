# `--previous` said `fixed` without evidence

**How it showed.** On another tape, a comment, a moved file or a dropped symbol turned a failure into a green `fixed`, and the defect returned the next night.
A different crash and a breach eight times as large were `unchanged`. Only standard error said that `--previous` was ignored.

**Cause.** `fixed` needed only a changed build and a pass, on any inputs. `unchanged` compared only the verdict's name, or the limit's key.

**Fix.** `fixed` also needs the same tape and settings. Their hash is computed from both runs' `run.bin` by the present build and is never stored, so a run
of an earlier release can be the previous one. A verdict is `unchanged` only with equal halt signatures, and a breach only if it has at most doubled.

**Rejected.** Replaying the failed session with the new build would allow `fixed` on a new tape. A repair usually changes the orders, after which the recorded reports
no longer apply, so the replay proves nothing. A sixth mark, `worse`, would have broken readers of `change`; `new` with `previous_value` tells the same.

**Limit.** A halt records no stack; see [the later correction](other-segmentation-fault-was-unchanged.md).

**Test.** `tests/integration/parity/test_previous_marks.py`.
