# A power loss emptied a run's results, or blocked its resume

**Found by.** The testers of the operator's tools and of the journal, both models.

**How it showed.** A power loss just after a run left `report.html`, `verdicts.jsonl`, `spec.toml` and `table.txt` empty, and the repeated command repaired
nothing. One during a run could fill `status.bin` with zeros, and the resume then stopped with "unknown version".

**Cause.** Only `summary.json` was flushed, and a final summary ends all further work. The table was even written after it. The reader of `status.bin` allowed
for an empty file, but not for one whose size had reached the disk before its data.

**Fix.** The summary is the commit point: every other result is flushed before it is renamed into place. The status `finished` is flushed too, because `collect`
depends on it. A status that is zeroed or cannot be decoded means `interrupted`.

Opening `verdicts.jsonl` with `O_DSYNC` was the first idea. Its lines are written under a mutex that the launcher's event loop takes, so a slow disk would have
stalled that loop. It is flushed once instead. The progress status stays unflushed for the same reason.

**Cost.** Five more flushed files per run.

**Test.** `test_every_result_is_flushed_before_the_summary_appears` and `test_damaged_status_does_not_block_a_resume` in
`tests/integration/cluster/test_stored_results.py`.
