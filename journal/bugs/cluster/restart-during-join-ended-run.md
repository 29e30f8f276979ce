# A machine that restarted while joining ended the run

Found by the tester of the cluster, a model.

**How it showed.** The only worker restarted between its invitation and the first configuration, and the launch failed for lack of machines.

**Cause.** The launcher invited each machine once.

**Fix.** It repeats the invitation on every new connection, until it sends the first configuration.

**Cost.** None.

**Tests.** `test_only_worker_restarts_while_the_machines_join` in `tests/integration/cluster/test_launch_faults.py`.
