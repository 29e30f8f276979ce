"""Retention deletes a run's replicas, or says that it has not."""

from expected_failure import check_setup, expect_failure
from harness import finish_program, generate_tape, run_program
from machine_network import start_on_machines

MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]" }]
"""


@expect_failure("a host that never had the run confirms its deletion under the name of one that has it")
def test_retention_reports_replicas_whose_machine_names_mean_other_hosts(network, tmp_path):
    with check_setup():
        network.start_machines(3, MACHINES)
        launcher, _ = start_on_machines(network, generate_tape(tmp_path / "day.itch", 3_000, 2),
                                        '[[strategy]]\ntype = "twap"\n')
        finish_program(launcher)
        for number in (1, 2, 3):
            network.power_off_machine(number)
            (tmp_path / f"data{number}").rename(tmp_path / f"former-host{number}")
            network.start_machine(number)
        errors = run_program("runs", tmp_path, "--delete-older-than", 0).stderr
        assert list(tmp_path.glob("former-host*/run-*")) and not (tmp_path / "run").exists()
    assert "keeps a replica" in errors
