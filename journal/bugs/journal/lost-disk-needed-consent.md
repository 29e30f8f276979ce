# A stopped run did not resume on two intact replicas

**Found by** the author of the list of promises, a model.

**Symptom.** With one disk or journal machine lost, a resume ended with status 3 until the operator added `--abandon-disk`.

**Cause.** A replica that was restored from a backup looks intact, so the launcher could not know that two replicas had every commit.

**Fix.** At an orderly stop, a serving replica stores the group's incarnations and the hash of its manifest. No replica serves before both peers know its incarnation, so equal
values in two directories prove that neither is older than the other. The launcher then abandons the third disk itself. A launch number was rejected as evidence,
because a replica can restart within a launch.

**No safe fix exists after a crash.** Let A and B hold a log, and C be missing. Either nothing else happened, or A and C committed one more record while B lagged, and A then
returned to its earlier state. The files of A and B are equal in both cases, as is anything that is stored less often than each commit, such as an incarnation in the placement.
In the second case only one disk has lost data, which the journal promises to survive, and C may be merely late. Only the operator can tell the cases apart.

**Tests.** `test_stopped_run_replaces_a_lost_disk_unless_a_peer_is_a_backup` and `test_stopped_run_resumes_without_a_lost_machine`.
`test_crashed_run_resumes_on_two_intact_replicas` is expected to fail.
