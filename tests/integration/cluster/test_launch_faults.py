"""A run starts, resumes, attaches and stops although one machine or another launcher interferes."""

import json
import os
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest
from harness import (finish_program, generate_tape, read_status, read_summary, read_verdicts, run_program,
                     start_program, wait_until, write_spec)
from machine_network import run_shell
from promises.cluster import pause_processes
from served_venue import ServedVenue

MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", roles = ["sequencer"] },
           { name = "machine5", address = "192.0.2.5", roles = ["coordinator", "engine", "gateway", "host"] }]
"""
TWO_WORKERS = MACHINES.replace("machine5", "machine[5-6]").replace("2.5", "2.[5-6]")
SPEC = """cluster = { callback_timeout = "10min", failure_timeout = "3s" }
[[strategy]]
name = "held"
python = "held.py"
symbols = ["S0001"]
"""
STRATEGY = """import os, time, lomond
class Held(lomond.Strategy):
    def on_start(self, context):
        while os.path.exists("{directory}/hold"):
            time.sleep(0.05)
"""
# Only a run that hangs reaches it.
TIMEOUT_ARGUMENTS = ("--timeout", "90s")


@pytest.fixture
def command(network):
    """The run cannot end while the file `hold` exists."""
    (network.directory / "hold").touch()
    (network.directory / "held.py").write_text(STRATEGY.format(directory=network.directory))
    tape = generate_tape(network.directory / "day.itch", 2_000, 2)
    spec, output_directory = write_spec(network.directory, tape, SPEC)
    return ["run", spec, *TIMEOUT_ARGUMENTS, "--cluster", network.cluster_file, "--output", output_directory]


def wait_for_status(launcher, output_directory, is_expected):
    def read_expected_status():
        assert launcher.poll() is None, launcher.communicate()
        status = read_status(output_directory)
        return status and status["state"] == "running" and is_expected(status) and status

    return wait_until(read_expected_status)


def start_run(command, **options):
    """Returns the launcher once the tape is journalled and all nodes run."""
    launcher = start_program(*command, **options)
    wait_for_status(launcher, command[-1], lambda status: "tapes_journalled" in status["counters"]
                    and all(node["state"] == "running" for node in status["nodes"]))
    return launcher


def end_launcher(launcher, signal_number):
    launcher.send_signal(signal_number)
    finish_program(launcher, None)


def finish_run(network, command):
    (network.directory / "hold").unlink(missing_ok=True)
    run_program(*command)


def use_other_directory(network, command):
    return [*command[:-1], network.directory / "other/run"]


def restart_machines(network, numbers):
    for change_power in (network.power_off_machine, network.start_machine):
        for number in numbers:
            change_power(number)


def find_node(output_directory, name):
    return next((node for node in read_status(output_directory)["nodes"] if node["name"] == name), None)


def restart_on_stalled_file(node, path):
    """A FIFO blocks the process that opens it, as a stalled disk does."""
    os.mkfifo(path.with_name("fifo"))
    path.with_name("fifo").rename(path)
    os.kill(node["pid"], signal.SIGKILL)


def test_journalled_tape_resumes_without_the_sequencer(network, command):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGINT)
    network.power_off_machine(4)
    finish_run(network, command)


def test_sequencer_restarts_without_its_journalled_tape(network, command):
    network.start_machines(5, MACHINES)
    launcher = start_run(command)
    (network.directory / "day.itch").unlink()
    pid = find_node(command[-1], "sequencer-0")["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_for_status(launcher, command[-1], lambda status: all(
        node["pid"] != pid and node["state"] == "running" for node in status["nodes"]))
    (network.directory / "hold").unlink()
    finish_program(launcher)


def test_only_worker_restarts_while_the_machines_join(network, command):
    network.start_machines(5, MACHINES)
    with (network.directory / "held.py").open("a") as file:
        file.write(f"# {' '.join(map(str, range(5000)))}\n")
    # Only the invitation, which carries the strategy, has such packets.
    run_shell("nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; };"
              "add rule ip cut input meta length > 1000 drop'", network.get_prefix(3))
    launcher = start_program(*command)
    wait_until(lambda: list(network.directory.glob("data5/run-*/logs")))
    network.agents[5].terminate()
    network.agents[5].wait()
    restart_machines(network, [5])
    wait_until(lambda: run_shell("ss -Htn state established sport 7400", network.get_prefix(5)))
    time.sleep(0.5)  # The launcher notices the restart at the end of its handshake.
    network.repair_links(3)
    (network.directory / "hold").unlink()
    finish_program(launcher)


def test_first_directory_resumes_after_launches_from_another(network, command):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGKILL)
    for _ in range(3):
        end_launcher(start_run(use_other_directory(network, command)), signal.SIGINT)
    restart_machines(network, range(1, 6))
    finish_run(network, command)


def test_wall_clock_run_does_not_resume_without_one_replica_unless_it_is_abandoned(network, command):
    network.start_machines(5, MACHINES)
    write_spec(network.directory, network.directory / "day.itch",
               'clock = "wall"\nwall = { start_time = "09:30:00", speed = 4 }\n' + SPEC)
    end_launcher(start_run(command), signal.SIGKILL)
    network.power_off_machine(1)
    restart_machines(network, range(2, 6))
    assert run_program(*command, expected_status=3).stderr.endswith("with --abandon-disk machine1\n")
    (network.directory / "hold").unlink()
    run_program(*command, "--abandon-disk", "machine1", expected_status=None)
    assert read_verdicts(command[-1])["held"][1] == "identical"


def test_abandoning_a_disk_needs_no_output_directory(network, command):
    network.start_machines(5, MACHINES)
    run_program(*command, "--abandon-disk", "machine2", expected_status=2)
    assert not command[-1].exists()
    end_launcher(start_run(command), signal.SIGKILL)
    finish_run(network, [*use_other_directory(network, command), "--abandon-disk", "machine2"])
    assert len(list(network.directory.glob("data1/run-*"))) == 1


def test_run_does_not_start_again_after_its_replicas_were_deleted(network, command):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGKILL)
    other_command = use_other_directory(network, command)
    finish_run(network, other_command)
    run_program("collect", other_command[-1], "--delete-replicas")
    for _ in range(2):
        assert "no longer have the run's files" in run_program(*command, expected_status=3).stderr


@pytest.mark.parametrize("has_directory, has_tape", [(False, True), (True, True), (False, False)],
                         ids=["new_directory", "same_directory", "without_the_tape"])
def test_command_attaches_although_the_machines_answer_late(network, command, has_directory, has_tape):
    network.start_machines(5, MACHINES)
    command[1].write_text(command[1].read_text().replace('"3s"', '"10min"'))
    end_launcher(start_run(command), signal.SIGKILL)
    if not has_tape:
        (network.directory / "day.itch").unlink()
    pause_processes([agent.pid for agent in network.agents.values()])
    launcher = start_program(*(command if has_directory else use_other_directory(network, command)))
    assert any(line.startswith(b"Waiting up to") for line in launcher.stderr)
    for agent in network.agents.values():
        agent.send_signal(signal.SIGCONT)
    (network.directory / "hold").unlink()
    assert "Attaching" in finish_program(launcher).stderr
    assert len(list(network.directory.glob("data1/run-*"))) == 1


def test_paused_launcher_does_not_restart_a_run_that_another_has_stopped(network, command):
    network.start_machines(5, MACHINES)
    launcher = start_run(command)
    pause_processes([launcher.pid])
    time.sleep(2)  # The machines send it no progress after 1.5 s.
    other_command = use_other_directory(network, command)
    shutil.copytree(command[-1], other_command[-1], symlinks=True, ignore=shutil.ignore_patterns("status*"))
    end_launcher(start_run(other_command), signal.SIGINT)
    (network.directory / "hold").unlink()
    time.sleep(2)  # They forget a closed launch within 1 s.
    launcher.send_signal(signal.SIGCONT)
    finish_program(launcher, 3)


def test_simultaneous_resumes_do_not_share_a_launch(network, command):
    def open_fifo():
        with suppress(OSError):  # It has no reader yet.
            return os.open(fifo, os.O_WRONLY | os.O_NONBLOCK)

    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGINT)
    other_command = use_other_directory(network, command)
    shutil.copytree(command[-1], other_command[-1], symlinks=True)
    fifo = other_command[-1] / "builds/fifo"  # A launcher reads the builds after it has chosen its number.
    os.mkfifo(fifo)
    other_launcher = start_program(*other_command)
    descriptor = wait_until(open_fifo)
    launcher = start_run(command)
    os.close(descriptor)
    assert "another command has resumed the run" in finish_program(other_launcher, 3).stderr
    (network.directory / "hold").unlink()
    finish_program(launcher)


def test_stop_that_precedes_the_attachment_reaches_the_machines(network, command):
    network.start_machines(5, MACHINES)
    launcher = start_run(command)
    pids = [node["pid"] for node in read_status(command[-1])["nodes"]]
    end_launcher(launcher, signal.SIGKILL)
    # The launcher's first poll then precedes the machines' answers.
    run_shell("tc qdisc add dev bridge0 root tbf rate 200kbit burst 1600 latency 5s")
    run_program(*(argument if argument != TIMEOUT_ARGUMENTS[1] else "1ms" for argument in command), expected_status=3)
    assert not any(Path(f"/proc/{pid}/exe").exists() for pid in pids)


def test_command_in_another_directory_does_not_attach_while_the_launcher_evaluates(network, command):
    network.start_machines(5, MACHINES)
    (network.directory / "hold").unlink()
    command[1].write_text(command[1].read_text().replace('"3s"', '"10min"'))
    for number in (1, 2, 3):
        run_shell("nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; };"
                  "add rule ip cut input ip saddr 192.0.2.100 tcp dport != 7400 drop'", network.get_prefix(number))
    launchers = [start_program(*command)]
    wait_until(lambda: (read_status(command[-1]) or {}).get("state") == "judging")
    time.sleep(2)  # A launcher counted as absent after 1.5 s.
    other_command = use_other_directory(network, command)
    launchers.append(start_program(*other_command))
    wait_until((other_command[-1] / "run.bin").exists)
    for number in (1, 2, 3):
        network.repair_links(number)
    assert not any("Attaching" in finish_program(launcher).stderr for launcher in launchers)


def test_run_resumes_and_opens_after_its_cluster_file_has_moved(network, command):
    network.start_machines(5, MACHINES)
    release, link = network.directory / "release1", network.directory / "current"
    release.mkdir()
    for name in ("cluster.toml", "secret"):
        shutil.copy(network.directory / name, release)
    link.symlink_to(release)

    def rename_release(name):
        link.resolve().rename(network.directory / name)
        link.unlink()
        link.symlink_to(name)

    command[command.index(network.cluster_file)] = link / "cluster.toml"
    end_launcher(start_run(command), signal.SIGINT)
    rename_release("release2")
    finish_run(network, command)
    rename_release("release3")
    run_program("verify", command[-1])


def test_run_opens_without_the_working_directory_of_its_launcher(network, command):
    network.start_machines(5, MACHINES)
    (network.directory / "hold").unlink()
    working_directory = network.directory / "job"
    working_directory.mkdir()
    command[command.index(network.cluster_file)] = "../cluster.toml"
    run_program(*command, prefix=["env", f"--chdir={working_directory}"])
    working_directory.rmdir()
    run_program("verify", command[-1])


def test_resume_on_another_cluster_changes_no_stored_path(network, command):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGINT)
    paths = [command[-1] / name for name in ("run.bin", "remote.bin")]
    expected_contents = [path.read_bytes() for path in paths]
    command[command.index(network.cluster_file)] = shutil.copy(network.cluster_file, network.directory / "other.toml")
    # Without the run's files, the machines are like those of another cluster.
    run_directories = list(network.directory.glob("data*/run-*"))
    for directory in run_directories:
        directory.rename(directory.with_name("detached"))
    assert str(network.cluster_file) in run_program(*command, expected_status=2).stderr
    assert [path.read_bytes() for path in paths] == expected_contents
    for directory in run_directories:
        directory.with_name("detached").rename(directory)
    network.cluster_file.unlink()
    finish_run(network, command)
    run_program("verify", command[-1])


def test_retention_keeps_the_replicas_of_a_run_that_finished_in_another_directory(network, command):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGKILL)
    other_command = use_other_directory(network, command)
    finish_run(network, other_command)
    run_program("runs", network.directory, "--delete-older-than", 0)
    assert not command[-1].exists()
    run_program("verify", other_command[-1])
    run_program("runs", other_command[-1].parent, "--delete-older-than", 0)
    assert not list(network.directory.glob("data*/run-*/journal"))


def test_retention_keeps_the_replicas_of_a_run_that_another_directory_attached_to(network, command):
    network.start_machines(5, MACHINES)
    launcher = start_run(command)
    other_command = use_other_directory(network, command)
    shutil.copytree(command[-1], other_command[-1], symlinks=True, ignore=shutil.ignore_patterns("status*"))
    end_launcher(start_run(other_command), signal.SIGKILL)
    (network.directory / "hold").unlink()
    finish_program(launcher)
    retention = "runs", network.directory, "--delete-older-than", 0
    assert "from another output directory" in run_program(*retention).stderr
    assert len(list(network.directory.glob("data*/run-*/journal"))) == 3
    run_program(*retention, "--delete-orphaned-replicas")
    assert not list(network.directory.glob("data*/run-*/journal"))


@pytest.mark.parametrize("attaches", [True, False], ids=["attached", "resumed_copy"])
def test_retention_deletes_replicas_only_with_the_last_directory_that_needs_them(network, command, attaches):
    network.start_machines(5, MACHINES)
    other_command = use_other_directory(network, command)
    end_launcher(start_run(command), signal.SIGKILL if attaches else signal.SIGINT)
    if not attaches:
        shutil.copytree(command[-1], other_command[-1], symlinks=True)
        finish_run(network, command)
    finish_run(network, other_command)
    expired_run, kept_run = (other_command[-1], command[-1]) if attaches else (command[-1], other_command[-1])
    if attaches:
        # One machine has failed to store its claims.
        for path in network.directory.glob("data1/run-*/*ed-????????????????"):
            path.unlink()
    assert "from another output directory" in run_program("runs", expired_run.parent, "--delete-older-than", 0).stderr
    assert len(list(network.directory.glob("data*/run-*/journal"))) == 3
    for run in (kept_run, expired_run):
        run_program("runs", run.parent, "--delete-older-than", 0)
    assert not list(network.directory.glob("data*/run-*"))


@pytest.mark.parametrize("number, arguments", [(4, []), (1, ["--abandon-disk", "machine1"])],
                         ids=["without_a_replica", "with_an_abandoned_replica"])
def test_retention_ignores_a_machine_that_missed_the_last_launch(network, command, number, arguments):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGINT)
    network.power_off_machine(number)
    finish_run(network, [*command[:-1], command[-1].rename(network.directory / "renamed"), *arguments])
    network.start_machine(number)
    wait_until(lambda: run_shell("ss -Hltn sport 7400", network.get_prefix(number)))
    run_program("runs", network.directory, "--delete-older-than", 0)
    assert not list(network.directory.glob("data*/run-*"))


def test_retention_keeps_a_detached_run_whose_cluster_file_is_missing(network, command):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGKILL)
    network.cluster_file.unlink()
    run_program("runs", network.directory, "--delete-older-than", 0, expected_status=3)
    assert (command[-1] / "run.bin").exists()


def test_retention_keeps_a_detached_run_whose_cluster_file_has_other_machines(network, command):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGKILL)
    network.cluster_file.write_text('secret_file = "secret"\nmachine = [{ name = "machine6", address = "192.0.2.6" }]')
    network.start_machine(6)
    wait_until(lambda: run_shell("ss -Hltn sport 7400", network.get_prefix(6)))
    run_program("runs", network.directory, "--delete-older-than", 0, expected_status=3)
    assert (command[-1] / "run.bin").exists()


def test_resume_without_the_journal_machines_changes_no_stored_path(network, command):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGINT)
    expected_record = (command[-1] / "run.bin").read_bytes()
    other_file = network.directory / "other.toml"
    other_file.write_text(network.cluster_file.read_text().replace("machine[1-3]", "other[1-3]"))
    command[command.index(network.cluster_file)] = other_file
    run_program(*command, expected_status=2)
    assert (command[-1] / "run.bin").read_bytes() == expected_record


def test_machine_refuses_to_join_under_another_name(network, command):
    network.start_machines(5, MACHINES)
    (network.directory / "hold").unlink()
    other_file = network.directory / "other.toml"
    other_file.write_text(network.cluster_file.read_text().replace("machine5", "other"))
    command[command.index(network.cluster_file)] = other_file
    assert "`lomond node --name machine5`; expected other" in run_program(*command, expected_status=3).stderr


def test_run_resumes_although_the_files_of_one_journal_machine_are_empty(network, command):
    network.start_machines(5, MACHINES)
    end_launcher(start_run(command), signal.SIGINT)
    network.power_off_machine(1)
    for path in filter(Path.is_file, network.directory.glob("data1/**/*")):
        path.write_bytes(b"")
    network.start_machine(1)
    finish_run(network, command)


@pytest.mark.parametrize("roles", ['"sequencer"', '"sequencer", "journal"'], ids=["sequencer", "journal"])
def test_machine_without_a_replica_joins_although_it_cannot_store_the_launch_number(network, command, roles):
    network.start_machines(5, MACHINES.replace('"sequencer"', roles))
    end_launcher(start_run(command), signal.SIGINT)
    for directory in network.directory.glob("data[45]/run-*"):
        (directory / "joined.bin.tmp/entry").mkdir(parents=True)  # The write fails, as on a full disk.
    finish_run(network, command)


def test_new_replica_avoids_a_machine_that_cannot_store_the_launch_number(network, command):
    directory = network.directory / "data1"
    directory.mkdir()
    network.wrappers[1] = ["unshare", "--mount", "sh", "-ec",
                           'mount -t tmpfs -o size=4k none "$0"; echo > "$0/filler"; exec "$@"', directory]
    network.start_machines(4, """feed = "unicast"
machine = [{ name = "machine1", address = "192.0.2.1", roles = ["journal", "sequencer"] },
           { name = "machine[2-3]", address = "192.0.2.[2-3]", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", roles = ["coordinator", "engine", "gateway", "host"] }]""")
    write_spec(network.directory, network.directory / "day.itch", '[[strategy]]\ntype = "twap"\n')
    run_program(*command)


def test_wall_clock_starts_without_a_finished_host_of_a_lost_machine(network, command):
    network.variables = ["IS_CLUSTER_MACHINE=1"]
    network.start_machines(6, TWO_WORKERS)
    (network.directory / "held.py").write_text(STRATEGY.format(directory=network.directory).replace(
        "on_start", "__init__").replace("while", 'while "IS_CLUSTER_MACHINE" in os.environ and'))
    write_spec(network.directory, network.directory / "day.itch",
               'clock = "wall"\nwall = { start_time = "09:30:00", speed = 4 }\n' + SPEC
               + '[[strategy]]\ntype = "twap"\nsymbols = ["S0001", "S0002", "UNLISTED"]\n')
    launcher = start_run(command)
    time.sleep(2)  # The invalid strategy's hosts finish.
    network.power_off_machine(int(find_node(command[-1], "coordinator-0")["machine"][-1]))
    (network.directory / "hold").unlink()
    finish_program(launcher, None)
    assert read_verdicts(command[-1])["held"][1] == "identical"


def test_host_leaves_a_disk_that_stalls_while_it_unpacks_a_build(network, command):
    network.start_machines(6, TWO_WORKERS)
    (network.directory / "settings.py").touch()
    (network.directory / "held.py").write_text("import settings\n" + STRATEGY.format(directory=network.directory))
    launcher = start_run(command)
    host = find_node(command[-1], "host-0")
    [build] = network.directory.glob(f"data{host['machine'][-1]}/run-*/builds/*")
    restart_on_stalled_file(host, build)
    wait_for_status(launcher, command[-1], lambda status: not any(
        (node["name"], node["machine"]) == ("host-0", host["machine"]) for node in status["nodes"]))
    end_launcher(launcher, signal.SIGKILL)


def test_sequencer_leaves_a_machine_whose_tape_stalls(network, command):
    network.wrappers[4] = ["strace", "-f", "-o", "/dev/null", f"--trace-path={network.directory}/day.itch",
                           "--trace=read", "--inject=read:delay_enter=600s", "setpriv", "--pdeathsig", "KILL"]
    spare = '{ name = "machine6", address = "192.0.2.6", roles = ["sequencer"], spare = true }'
    network.start_machines(6, MACHINES.replace("}]\n", f"}}, {spare}]"))
    finish_run(network, command)


def test_attachment_without_the_tape_does_not_report_an_invalid_strategy_as_a_stop(network, command):
    network.start_machines(5, MACHINES)
    tape_directory = network.directory / "tapes"
    tape_directory.mkdir()
    write_spec(network.directory, shutil.move(network.directory / "day.itch", tape_directory),
               SPEC + '[[strategy]]\ntype = "twap"\nstart_time = "15:00"\n')
    prefix = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none "$0"; exec "$@"', tape_directory]
    end_launcher(start_run(command, prefix=prefix), signal.SIGKILL)
    (network.directory / "hold").unlink()
    run_program(*command, prefix=prefix, expected_status=3)
    assert "stop_reason" not in read_summary(command[-1])["run"]


def test_endpoints_follow_a_gateway_while_one_replica_is_starting(network):
    def read_endpoint():
        return json.loads((venue.output_directory / "endpoints.json").read_text())["order_entry"]["TRADER"]["endpoint"]

    network.start_machines(6, TWO_WORKERS)
    with ServedVenue(network.directory, arguments=["--cluster", network.cluster_file]) as venue:
        [replica_directory] = network.directory.glob("data3/run-*/journal/journal-2")
        restart_on_stalled_file(find_node(venue.output_directory, "journal-2"), replica_directory / "manifest")
        wait_until(lambda: find_node(venue.output_directory, "journal-2")["state"] == "restarting")
        old_endpoint = read_endpoint()
        network.power_off_machine(int(find_node(venue.output_directory, "gateway-0")["machine"][-1]))
        wait_until(lambda: read_endpoint() != old_endpoint)
