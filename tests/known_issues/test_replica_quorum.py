"""P2: two replicas, on two machines, are necessary and sufficient."""

import os
import shutil
import signal

from expected_failure import check_setup, expect_failure
from harness import finish_program
from held_run import is_met_within


@expect_failure("a quorum counts replicas instead of machines", strict=False)
def test_one_machine_commits_nothing_after_a_disk_is_abandoned(network, run):
    with check_setup():
        network.start_machines(3, 'feed = "unicast"\nmachine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]" }]')
        command = run.write_trader(), "--cluster", network.cluster_file
        run.start_launcher(*command)
        run.wait_for_hold()
        run.wait_for_nodes("journal")
        run.stop_run()
        network.power_off_machine(1)
        run.start_launcher(*command, "--abandon-disk", "machine1")
        run.wait_for_hold()
        replicas = run.wait_for_nodes("journal").values()
        machines = [replica["machine"] for replica in replicas]
        separate_replica = min(replicas, key=lambda replica: machines.count(replica["machine"]))
        os.kill(separate_replica["pid"], signal.SIGSTOP)
        run.release_strategies()
    # The paused replica is restarted after the failure_timeout of 10 s.
    assert not is_met_within(5, lambda: run.has_marker("stopped")), "live received fills that one machine had saved"


@expect_failure("a restarted replica recovers only from both peers")
def test_run_resumes_on_two_intact_replicas(run):
    with check_setup():
        text = run.write_trader()
        run.start_launcher(text)
        run.wait_for_hold()
        run.wait_for_nodes("journal")
        run.stop_run()
        lost_disk = run.output_directory / "journal" / "journal-0"
        shutil.rmtree(lost_disk)
        lost_disk.touch()
        run.release_strategies()
        run.start_launcher('failure_timeout = "1s"\n' + text)
        result = finish_program(run.launcher, None)
        assert result.returncode == 0 or "cannot recover, because journal-0 has failed" in result.stderr
    assert result.returncode == 0
