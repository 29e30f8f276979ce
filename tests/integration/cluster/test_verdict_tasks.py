"""The verdicts that a cluster's machines compute."""

import os
import random
import subprocess

from harness import finish_program, generate_tape, get_plugin_path, read_verdicts, wait_until
from machine_network import start_held_run, start_on_machines
from promises.cluster import list_process_tree, read_process_file
from python_strategies import write_strategies

MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal", "sequencer", "coordinator"] },
           { name = "machine4", address = "192.0.2.4", roles = ["engine", "gateway", "host"] }]
"""
# `sim` and `live` wait in on_stop. Once their replays have started too, no session needs a large packet.
WAITING_STRATEGY = """
    def on_start(self, context):
        open(f"{directory}/started-{{os.getpid()}}", "w").close()
    def on_stop(self, context):
        open(f"{directory}/stopped-{{os.getpid()}}", "w").close()
        while not os.path.exists("{directory}/released"):
            time.sleep(0.01)
"""


def test_verdict_moves_to_the_launcher_if_large_replies_miss_its_machine(network, tmp_path):
    network.start_machines(4, MACHINES)
    text = 'cluster.failure_timeout = "3s"\nenvironment.live.feed_delay = "1ms"\n' + write_strategies(
        tmp_path, {"waiting": WAITING_STRATEGY.format(directory=tmp_path)})
    launcher, run = start_on_machines(network, generate_tape(tmp_path / "day.itch", 5_000, 2), text)
    wait_until(lambda: len(list(tmp_path.glob("stopped-*"))) >= 2 and len(list(tmp_path.glob("started-*"))) >= 4)
    for sender in (1, 2, 3):
        network.break_link(sender, 4, "large_packets")
    (tmp_path / "released").touch()
    errors = finish_program(launcher).stderr
    assert "verdicts of waiting are postponed" in errors and "may drop large packets" in errors
    assert read_verdicts(run) == {"waiting": ("environment", "identical")}


def test_verdict_moves_to_another_machine_during_the_run_if_its_own_is_lost(network, tmp_path):
    spare = ',\n{ name = "machine5", address = "192.0.2.5", roles = ["engine", "gateway", "host"], spare = true }]\n'
    network.start_machines(5, MACHINES.removesuffix("]\n") + spare)
    directories = {name: tmp_path / "flags" / name for name in ("first", "second")}
    for directory in directories.values():
        directory.mkdir(parents=True)
    text = 'cluster.callback_timeout = "10min"\nenvironment.live.feed_delay = "1ms"\n' + write_strategies(
        tmp_path, {name: WAITING_STRATEGY.format(directory=directory) for name, directory in directories.items()})
    launcher, run = start_on_machines(network, generate_tape(tmp_path / "day.itch", 5_000, 2), text)
    wait_until(lambda: len(list(tmp_path.glob("flags/*/stopped-*"))) >= 4 and
               len(list(tmp_path.glob("flags/*/started-*"))) >= 6)
    # The task cannot read the journal, so it is still running when its machine is lost.
    for sender in (1, 2, 3):
        network.break_link(sender, 4, "large_packets")
    (directories["first"] / "released").touch()
    wait_until(lambda: any("internal-verdict" in read_process_file(f"{pid}/cmdline")
                           for pid in list_process_tree(network.agents[4].pid)))
    network.power_off_machine(4)
    wait_until(lambda: (run / "verdicts.jsonl").read_text().endswith("}\n"))
    (directories["second"] / "released").touch()
    assert "postponed" not in finish_program(launcher).stderr


def test_launcher_holds_the_annotations_for_only_a_few_verdict_tasks_at_once(network, tmp_path):
    """They have 16 MB, and compress to half of that. A copy for each of the 60 tasks would exceed the limit."""
    network.start_machines(4, MACHINES)
    text = "".join(f'[[strategy]]\nname = "twap{index}"\ntype = "twap"\n' for index in range(60))
    text += f'[[strategy]]\nlibrary = "{get_plugin_path("failing_strategy")}"\n'
    tape = generate_tape(tmp_path / "day.itch", 60_000, 2)
    prefix = ["env", "MALLOC_MMAP_THRESHOLD_=1000000"]  # Otherwise each thread's arena keeps what it has freed.
    with start_held_run(network, tape, text, prefix=prefix, stdout=subprocess.DEVNULL, stderr=None) as (launcher, run):
        generator = random.Random(1)
        with open(run / "annotations.txt", "a") as file:
            file.writelines(f"{time} {generator.randbytes(500).hex()}\n" for time in range(16_000))
    status, usage = wait_until(lambda: (result := os.wait4(launcher.pid, os.WNOHANG))[0] and result[1:])
    assert status == 0 and set(read_verdicts(run).values()) == {("identical", "identical")}
    assert usage.ru_maxrss << 10 < 60 * 8_000_000
