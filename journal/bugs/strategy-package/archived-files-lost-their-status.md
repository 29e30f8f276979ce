# Archived files lost their times and symbolic links

**Found by** the tester of the core, a model.

**Symptom.** A constructor that sorted its calibrations by modification time traded on the wrong one, with the verdict `identical` (S12, S15). `Path.resolve` did not follow
an archived symbolic link.

**Cause.** `stat` reached the unpacked copies, which are regular files, written in alphabetical order.

**Fix.** Version 4 of the archive stores the mode, size, times and link target of its files, its directories and the omitted paths. The overlay reports those from `stat`,
`lstat` and `readlink`. Setting the copy's time would not have been enough: `getctime` is as common a sort key, and no call sets it. A constructor usually reads only the newest
file, so it also gets the stored status of omitted ones. A link's target is an alias of the archived file, because a machine may lack it.
The tester of this fix, a model, found that `shutil.copy2` failed without the original, so the calls that read extended attributes reach the copy too.

**Not covered.** The hash excludes these values, or every checkout would give another build. If two runs give their data files another order by time, `diff` lists that as a changed setting
instead of calling the strategy nondeterministic.
`fstat` gives only the original modification time, and `statx` and `realpath` of the C library bypass the overlay.

**Tests.** `test_archived_file_can_be_copied_with_its_metadata`, `test_diff_names_another_order_of_modification_times`, `test_files_keep_their_order_by_modification_time`, `test_callback_sees_the_status_of_the_original_file` and `test_symbolic_link_resolves_to_its_archived_target`.
