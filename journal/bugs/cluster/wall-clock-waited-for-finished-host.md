# The wall clock waited for a host that had finished

Found by the tester of the cluster, a model.

**How it showed.** The machine with the coordinator and the hosts of an invalid strategy was lost before the clock started, and the run stayed at 0%.

**Cause.** A finished `sim` host gets no successor, but the new coordinator waited for every host to be ready.

**Fix.** No result depends on those hosts' start, so the clock waits for them at most one `failure_timeout` after the live path is ready.

**Cost.** A `sim` host that starts more slowly than that competes with the live path for cores.

**Tests.** `test_wall_clock_starts_without_a_finished_host_of_a_lost_machine` in `tests/integration/cluster/test_launch_faults.py`.
