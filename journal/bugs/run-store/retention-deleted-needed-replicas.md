# Retention deleted the replicas of a run that still existed

**Found by** the testers of the operator's tools and of leads, both models.

**Symptom.** `runs --delete-older-than` deleted the only replicas of a run that had been moved and resumed, restored from tar or moved to another
file system, and of the original of a pruned copy.

**Cause.** An index entry with a link count of 1 counted as a deleted run. Any copy or rewrite of `remote.bin` gives that count.

**Fix.** `remote.bin` records the directory of the latest launch. Replicas are deleted only when the command deletes that very directory, which it records by renaming the entry, so that
a silent machine is retried. Other entries without a directory are named in a warning, and `--delete-orphaned-replicas` deletes their replicas. Comparing inodes instead of paths was rejected,
because `cp -a` of the whole parent keeps the hard links.

A copy leaves no trace, so pruning the launch directory still deletes the replicas that an uncollected copy in another parent needs. The copy's readers name that cause.

**Cost.** The replicas of a run that was removed by hand, renamed or launched by an earlier release use disk space until the operator passes the option.

**Test.** `test_retention_deletes_only_the_replicas_of_launch_directories_unless_asked` in `test_remote_runs.py`.
