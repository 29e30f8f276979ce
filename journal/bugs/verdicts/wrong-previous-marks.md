# `--previous` confused one breach with another

**Found by.** The testers of the report and of the verdicts, both models.

**How it showed.** A newly failing invariant was `unchanged` if another had failed the night before, and a deleted one was `fixed`. A symbol that had exceeded
its limit on both nights was `new`. The page said "the strategy is unchanged" after its parameters had changed.

**Cause.** A failed check was identified only by its kind, and a session recorded only how many checks it made. The summary names five symbols per limit. The
page's sentence claimed more than `not_triggered` means.

**Fix.** A check's identity includes its name or symbol. The end of a session stores a hash of each name and symbol that was checked, so `fixed` needs the same
check to have passed. The summary lists the further symbols as `unlisted_symbols`. Where an earlier release's summary only counts them, the breach gets no mark.
The page says that the build is the same.

Adding the starting positions to `parameters_hash` was rejected: every hash would have differed from the previous release's, and given false `fixed` marks.

**Cost.** Each check hashes its name and searches a sorted list of at most 4,096 hashes, which checkpoints include.

**Test.** `tests/integration/parity/test_previous_marks.py`.

**Follow-up.** The tester of the report's fixes, a model, found that a name cut inside a UTF-8 character was `new` every night. A name's identity is now its
first 253 bytes.
