"""Machines that get SIGTERM hand over the replicas of finished and stopped runs."""

import signal
import time

import pytest
from harness import (digest_exports, finish_program, generate_tape, get_plugin_path, read_summary, run_program,
                     start_program, wait_until)
from machine_network import start_held_run, start_on_machines

SPEC = '[cluster]\nfailure_timeout = "2s"\njournal_groups = 1\n[[strategy]]\ntype = "market_maker"\n'


def format_machines(journal_numbers):
    entries = [f'{{ name = "machine{number}", address = "192.0.2.{number}", roles = ["journal"] }}'
               for number in journal_numbers]
    roles = ["sequencer", "coordinator", "engine", "gateway", "host"]
    head = f'{{ name = "machine1", address = "192.0.2.1", roles = {roles} }}'
    return f'feed = "unicast"\nmachine = [{", ".join([head, *entries])}]\n'


def write_cluster_file(network, journal_numbers):
    network.cluster_file.write_text(f'secret_file = "secret"\n{format_machines(journal_numbers)}')


def add_machines(network, numbers):
    write_cluster_file(network, [*(network.agents.keys() - {1}), *numbers])
    for number in numbers:
        network.start_machine(number)


def retire_machines(network, numbers):
    for number in numbers:
        network.agents[number].terminate()
    assert [network.agents[number].wait(30) for number in numbers] == [0] * len(numbers)
    for number in numbers:
        network.power_off_machine(number)


def list_replicas(network, numbers):
    return [[path.name for path in network.directory.glob(f"data{number}/run-*/journal/*")] for number in numbers]


@pytest.fixture
def finished_run(network):
    network.start_machines(4, format_machines([2, 3, 4]))
    tape = generate_tape(network.directory / "day.itch", 5_000, 2)
    launcher, output_directory = start_on_machines(network, tape, SPEC)
    finish_program(launcher)
    return output_directory


def test_run_stays_readable_after_its_machines_are_replaced_twice(network, finished_run):
    expected_digests = digest_exports(finished_run)
    for old_numbers, new_numbers in (([2, 3, 4], [5, 6, 7]), ([5, 6, 7], [8, 9, 10])):
        add_machines(network, new_numbers)
        retire_machines(network, old_numbers)
        assert sorted(list_replicas(network, new_numbers)) == [["journal-0"], ["journal-1"], ["journal-2"]]
        assert digest_exports(finished_run) == expected_digests
    write_cluster_file(network, [8, 9, 10])
    output = run_program("verify", finished_run).stdout
    assert b"on 3 replicas" in output and b"warning" not in output
    run_program("collect", finished_run, "--delete-replicas", expected_status=None)
    assert digest_exports(finished_run) == expected_digests
    assert list_replicas(network, [8, 9, 10]) == [[], [], []]


def test_stopped_run_resumes_from_the_copies(network):
    network.start_machines(4, format_machines([2, 3, 4]))
    tape = generate_tape(network.directory / "day.itch", 5_000, 2)
    spec_text = f'{SPEC}[[strategy]]\nlibrary = "{get_plugin_path("failing_strategy")}"\n'.replace(
        "[cluster]", '[cluster]\nslice_messages = 250\ncallback_timeout = "10min"')
    with start_held_run(network, tape, spec_text) as (launcher, output_directory):
        launcher.send_signal(signal.SIGINT)
        finish_program(launcher, expected_status=3)
        add_machines(network, [5, 6, 7])
        retire_machines(network, [2, 3, 4])
        write_cluster_file(network, [5, 6, 7])
        launcher = start_program(*launcher.args[1:])
        wait_until(lambda: launcher.poll() is not None or any(network.directory.glob("data5/run-*/joined.bin")))
    assert finish_program(launcher).stderr.count("from the copy") == 3
    summary = read_summary(output_directory)
    assert [strategy["recomputed_from_event"] for strategy in summary["strategies"]] == [None, None]
    assert summary["counters"]["sessions_recovered"] > 0
    assert not list(network.directory.glob("data[5-7]/run-*/journal/*/origin.bin"))
    run_program("verify", output_directory)


def test_machine_that_answers_after_the_others_have_refused_takes_the_replica(network, finished_run):
    [expected_replicas] = list_replicas(network, [2])
    add_machines(network, [5])
    wait_until(lambda: (network.directory / "data5").exists())
    network.agents[5].send_signal(signal.SIGSTOP)
    network.agents[2].terminate()
    time.sleep(1.5)  # The first query ends 0.5 s after its start, and machine3 and machine4 have the peers.
    network.agents[5].send_signal(signal.SIGCONT)
    assert network.agents[2].wait(30) == 0
    assert list_replicas(network, [5]) == [expected_replicas]


def test_machine_without_a_target_exits_and_keeps_its_replica(network, finished_run):
    replicas = list_replicas(network, [2, 3, 4])
    retire_machines(network, [2])
    assert list_replicas(network, [2, 3, 4]) == replicas
