"""The runs of a machine share its memory, and a machine that is low on memory sheds hosts."""

import re
from contextlib import ExitStack, closing
from http.client import HTTPConnection

from harness import digest_exports, finish_program, generate_tape, read_status, run_spec, wait_until
from held_run import HeldRun
from machine_network import start_on_machines
from python_strategies import write_strategies

MEMORY_LIMIT = 256 << 20
PACED_TRADER = """
    def on_trade(self, context, event):
        if os.path.exists(os.environ.get("PACE_FILE", "")):
            time.sleep(0.5)
        context.cancel_all_orders(event.instrument_id)
        context.submit_order(event.instrument_id, lomond.Side.BUY, event.ask_price + 10_000, 1)
"""


def test_machine_with_low_memory_sheds_its_live_host(network, tmp_path):
    tape = generate_tape(tmp_path / "day.itch", 30_000, 1)
    spec_text = "[cluster]\nslice_messages = 500\n" + write_strategies(tmp_path, {"trader": PACED_TRADER})
    usage_files = {f"machine{number}": network.imitate_cgroup(number, MEMORY_LIMIT) for number in range(1, 5)}
    pace_files = {name: tmp_path / f"{name}.pace" for name in usage_files}
    for number, pace_file in enumerate(pace_files.values(), 1):
        pace_file.touch()
        network.wrappers[number] += ["env", f"PACE_FILE={pace_file}"]
    network.start_machines(4, 'feed = "unicast"\nmachine = [{ name = "machine[1-4]", address = "192.0.2.[1-4]" }]')
    launcher, output_directory = start_on_machines(network, tape, spec_text)

    def find_live_machine():
        status = read_status(output_directory)
        return status and next((node["machine"] for node in status["nodes"] if node["name"] == "host-0"), None)

    machine = wait_until(find_live_machine)
    usage_files[machine].write_text(str(MEMORY_LIMIT))
    annotations = output_directory / "annotations.txt"
    wait_until(lambda: annotations.exists() and f"{machine} is low on memory, so host-" in annotations.read_text())
    for name in pace_files.keys() - {machine}:
        pace_files[name].unlink()
    finish_program(launcher)
    counters = read_status(output_directory)["counters"]
    assert counters["sessions_handed_over"] >= 1 and "node_failovers" not in counters
    assert digest_exports(output_directory) == digest_exports(run_spec(tmp_path, tape, spec_text, name="local"))


def test_two_runs_divide_the_memory_of_a_machine(network, tmp_path):
    network.start_machines(3, """feed = "unicast"
        machine = [{ name = "machine1", address = "192.0.2.1" },
                   { name = "machine[2-3]", address = "192.0.2.[2-3]", roles = ["journal"] }]""")

    def read_memory_shares():
        with closing(HTTPConnection("192.0.2.1", 7401)) as connection:
            connection.request("GET", "/metrics")
            return re.findall(r"^lomond_memory_share\S* (.*)", connection.getresponse().read().decode(), re.MULTILINE)

    with ExitStack() as stack:
        runs = []
        for name, expected_shares in (("first", ["1"]), ("second", ["0.5", "0.5"])):
            (tmp_path / name).mkdir()
            runs.append(stack.enter_context(closing(HeldRun(tmp_path / name))))
            runs[-1].start_launcher(runs[-1].write_trader(), "--cluster", network.cluster_file)
            runs[-1].wait_for_hold()
            wait_until(lambda: read_memory_shares() == expected_shares)
        for run, expected_shares in zip(runs, (["1"], [])):
            run.release_strategies()
            finish_program(run.launcher)
            wait_until(lambda: read_memory_shares() == expected_shares)
