"""A disk that a rebuild has abandoned never counts again."""

from harness import run_program, wait_until
from integration.cluster.test_recomputed_verdicts import start_until_first_verdict

# Each zone has a voter, so the controller outlives zone a.
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", zone = "a", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", zone = "b", roles = ["sequencer", "coordinator"] },
           { name = "machine5", address = "192.0.2.5", zone = "c", roles = ["engine", "gateway", "host"] },
           { name = "machine6", address = "192.0.2.6", zone = "d", roles = ["engine", "gateway", "host"] },
           { name = "machine[7-9]", address = "192.0.2.[7-9]", zone = "e", roles = ["journal"], spare = true }]
"""


def test_reader_that_reaches_only_abandoned_disks_exports_no_replaced_order(network, tmp_path):
    def export_outputs():
        return run_program("export", f"{output_directory}:live", "--strategy", "early", "--stream", "outputs",
                           "--format", "jsonl", expected_status=None)

    def has_recomputed_session():
        return (result := export_outputs()).returncode == 0 and not result.stdout

    launcher, output_directory = start_until_first_verdict(network, tmp_path, MACHINES)
    launcher.kill()
    launcher.communicate()
    (tmp_path / "pause").touch()
    for number in (1, 2, 3):
        network.power_off_machine(number)
    wait_until(has_recomputed_session)
    for number in range(4, 10):
        network.power_off_machine(number)
    for number in (1, 2):
        network.start_machine(number)
    refusal = export_outputs()
    assert (refusal.returncode, refusal.stdout) == (3, b"")
    assert "may have continued the run on other disks" in refusal.stderr

    for number in range(4, 10):
        network.start_machine(number)
    wait_until(has_recomputed_session)
