# A stalled disk held a host that was unpacking a build

Found by the tester of the cluster, a model.

**How it showed.** A host moved to a machine whose flushes blocked, and the run waited until the disk returned.

**Cause.** Hosts reported only waits for their logs, and unpacking flushes other files.

**Fix.** Unpacking counts as a wait for the disk, so the controller moves the host after the silence timeout.

**Cost.** A host whose build takes over 3 s to unpack moves too, while another machine can take it.

**Tests.** `test_host_leaves_a_disk_that_stalls_while_it_unpacks_a_build` in `tests/integration/cluster/test_launch_faults.py`.
