# `serve` refused `random_events`

Found by the tester of outside clients, a model.

- **Symptom.** `lomond serve` with `[faults] random_events` gave status 2: "the cluster has no node or role 'host'".
- **Cause.** The schedule drew roles that the cluster lacks.
- **Fix.** It draws again in that case. The schedules of runs with all roles are unchanged.
- **Test.** `FaultSchedule.RandomEventsOmitARoleThatTheClusterLacks`.
