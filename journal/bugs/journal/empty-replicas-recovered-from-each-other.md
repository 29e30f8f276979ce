# Empty replicas recovered from each other

**Found by** the tester of the operator's tools, a model.

**Symptom.** Three journal machines got each other's data directories. The venue resumed from an empty journal, with sequence numbers from 1. Two emptied local replicas likewise
lost whatever the third lacked.

**Cause.** Recovery assumes that one of the two peers has each commit, but never asked whether a peer had started empty too. The launcher tested only for `builds`, which every machine has.

**Fix.** A replica that lacks files flushes the marker `lost-files`, and reports that to its peers. Two such replicas fail instead of recovering, and the run ends with status 3.
A first launch that was killed before it had created all directories still resumes, because neither the group nor any directory beside theirs has a record. A check in the launcher
was rejected, since it would miss disks that are lost during a launch. `lomond node` also refuses to join under another machine's name.

**Limits.** An empty replica beside a damaged log, and a group without any files, needed [another fix](group-recovered-without-evidence.md).

**Cost.** A run with two emptied replicas stops even if the third happens to be complete. Copying the third's directory to one of them accepts the risk.

**Tests.** `test_group_does_not_recover_while_two_replicas_have_lost_their_files`, `test_machines_with_exchanged_data_directories_start_no_empty_journal` and
`test_machine_refuses_to_join_under_another_name`.
