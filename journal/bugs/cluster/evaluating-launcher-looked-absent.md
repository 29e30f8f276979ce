# A launcher that was evaluating looked absent

Found by the tester of the operator's tools, a model.

**How it showed.** The same spec with `--output bob/night` attached to the run of `alice/night`. Collecting it with `--delete-replicas` then deleted Alice's only journal.

**Cause.** A launcher sends no heartbeats after the nodes have stopped, and the machines took 1.5 s of silence for its death.

**Fix.** A launcher that has received a machine's final progress counts as present until its connection closes.

**Cost.** If its machine dies then, a command with another path starts a new run until TCP keepalive has closed the connections.

**Tests.** `test_command_in_another_directory_does_not_attach_while_the_launcher_evaluates` in `tests/integration/cluster/test_launch_faults.py`.
