# A rewritten or moved cluster file hid a run's machines

**Found by** a model, by reading the code.

**Symptom.** After the cluster file was written for other machines, retention reported no failure and forgot the replicas for good. It also deleted the directory of a run that continued without its launcher.
It never deleted another run's replicas, since it addresses them by the run's random ID. A finished run stayed unreadable after its cluster file had moved, although its command was repeated with the new path.

**Cause.** The machines in today's file were taken for those of the run. Only a launch stored the path.

**Fix.** A deletion records the names from `placement.bin` in `run-ID.machines`, and the entry stays until each has confirmed. A run whose launcher died is kept while the file lacks two machines of a group.
A finished run stores a new path if only that one leads to its files. Adding the names to the entry itself was rejected, because a rewrite breaks the hard link that protects a renamed directory.

**Cost.** A retired machine causes a warning until the entry is deleted. Repeating a finished run's command with another path can take 2 s and one `failure_timeout` if the machines are down.

**Limit.** A file that gives the same names to other hosts still leaves the replicas, as does a directory that was removed by hand, or a disk that is too full for the list.

**Tests.** `test_retention_deletes_replicas_once_the_cluster_file_names_their_machines_again`, `test_retention_keeps_a_detached_run_whose_cluster_file_has_other_machines` and
`test_finished_run_stores_a_new_cluster_path_only_if_the_old_one_fails`.
