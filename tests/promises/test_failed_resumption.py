"""A resumption that fails for lack of machines does not make a later one use abandoned disks."""

import signal

import pytest
from harness import generate_tape, read_status, run_program, start_program, wait_until
from machine_network import start_on_machines
from promises.replica_disks import read_saved_records
from promises.stream_formats import decode_session
from python_strategies import write_strategies

MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
           { name = "machine[4-5]", address = "192.0.2.[4-5]", roles = ["journal"], spare = true },
           { name = "machine[6-8]", address = "192.0.2.[6-8]", roles = [
               "sequencer", "coordinator", "engine", "gateway", "host"] }]
"""
SETTINGS = '[cluster]\nslice_messages = 50\ncallback_timeout = "1h"\nfailure_timeout = "2s"\njournal_groups = 1\n'
# It writes the count of its fills, and waits while that has reached the number in the file `limit`.
TRADER = """
    fill_count = 0
    def on_trade(self, context, event):
        if not context.get_open_orders(event.instrument_id):
            context.submit_order(event.instrument_id, lomond.Side.BUY, event.ask_price + 10_000, 1)
    def on_order_filled(self, context, event):
        self.fill_count += 1
        path = open("/proc/self/comm").read().strip().removeprefix("lomond-")
        open(f"{directory}/{{path}}-{{self.fill_count}}", "w").close()
        while self.fill_count >= int(open("{directory}/limit").read() or 0):
            time.sleep(0.05)
"""
FILLED = 3

pytestmark = pytest.mark.usefixtures("private_network")


def test_journal_has_every_received_fill_after_a_failed_resumption(network, tmp_path_factory):
    markers = tmp_path_factory.mktemp("markers")

    def run_until_fill(count):
        (markers / "limit").write_text(str(count))
        wait_until(lambda: all((markers / f"{path}-{count}").exists() for path in ("sim", "live")))

    (markers / "limit").write_text("5")
    network.start_machines(8, MACHINES)
    launcher, output_directory = start_on_machines(
        network, generate_tape(network.directory / "day.itch", 10_000, 1),
        SETTINGS + write_strategies(network.directory, {"trader": TRADER.format(directory=markers)}))
    run_until_fill(5)
    launcher.kill()
    launcher.communicate()
    for number in (1, 2):
        network.power_off_machine(number)
        # The file ends with the number of unrecovered replicas once that is 0.
        wait_until(lambda: any(
            f"machine{number}".encode() not in (content := path.read_bytes()) and content.endswith(b"machine3\0")
            for path in network.directory.glob("data3/run-*/placement.bin")))
    network.power_off_machine(3)
    run_until_fill(15)
    for number in list(network.agents):
        network.power_off_machine(number)

    (markers / "limit").write_text("0")  # The resumed strategy sends nothing again.
    command = launcher.args[launcher.args.index("run"):]
    for number in (6, 7, 8):
        network.start_machine(number)
    run_program(*command, expected_status=3)
    for number in range(1, 6):
        network.start_machine(number)
    launcher = start_program(*command)
    replicas = wait_until(lambda: (status := read_status(output_directory))["state"] == "running" and all(
        node["state"] == "running" for node in status["nodes"][:3]) and status["nodes"][:3])
    launcher.send_signal(signal.SIGINT)
    launcher.communicate()

    # An export would omit the last fill, which is saved in a forecast.
    journal_directory = network.directory / "journal"
    journal_directory.mkdir()
    for node in replicas:
        [disk] = network.directory.glob(f"data{node['machine'][-1]}/run-*/journal/{node['name']}")
        (journal_directory / node["name"]).symlink_to(disk)
    for stream, records in read_saved_records(journal_directory, ["sim/trader", "live/trader"], 2).items():
        assert [report.report_type for report in decode_session(records).reports].count(FILLED) >= 15, stream
