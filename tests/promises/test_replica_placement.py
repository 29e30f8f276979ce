"""No launch gives up a disk that may have the only copy of an execution, and no reader takes a part for the whole."""

import fcntl
import glob
import os
import shutil
from pathlib import Path

import pytest
from harness import export_stream, finish_program, read_status, run_program, start_program, wait_until
from nasdaq_client import encode_enter
from promises.cluster import pause_processes
from promises.replica_disks import read_replica
from served_venue import ASK, ServedVenue

SPEC = 'failure_timeout = "2s"\nengines = 1\njournal_groups = 1\n'
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", roles = ["sequencer", "coordinator", "engine", "gateway"] },
           { name = "machine[5-6]", address = "192.0.2.[5-6]", roles = ["journal"], spare = true }]
"""

pytestmark = pytest.mark.usefixtures("private_network")


def serve_on_machines(network):
    network.start_machines(6, MACHINES)
    return ServedVenue(network.directory, SPEC, arguments=["--cluster", network.cluster_file])


def buy_shares(venue, token):
    """Returns the tokens of the session's executions, up to this one."""
    client = venue.start_session()
    client.send_messages(encode_enter(token, ASK))
    tokens = []
    while token not in tokens:
        tokens += [report.token for report in client.read_reports(1) if report.type == "E"]
    return tokens


def count_exported_fills(output_directory, **options):
    return export_stream(output_directory, "live", "reports", None, "jsonl", **options).count(b'"filled"')


def kill_local_venue(venue):
    pids = venue.find_pids()
    venue.kill_venue()
    wait_until(lambda: not any(glob.glob(f"/proc/{pid}/task/*/fd/*") for pid in pids))


def wait_for_replicas(venue):
    wait_until(lambda: all(node["state"] == "running" for node in read_status(venue.output_directory)["nodes"][:3]))


def pause_third_replica(venue):
    pause_processes(venue.find_pids("journal")[2:])


def commit_without_third_replica(venue, tokens=("first",)):
    wait_for_replicas(venue)
    client = venue.start_session()
    pause_third_replica(venue)
    for token in tokens:
        client.send_messages(encode_enter(token, ASK))
        assert [report.type for report in client.read_reports(2)] == ["A", "E"]
    kill_local_venue(venue)


def lose_both_copies_of_a_commit(venue, tmp_path):
    """Returns the directory of one of the two replicas, and its backup."""
    commit_without_third_replica(venue)
    spec = venue.command[1]
    spec.write_text(spec.read_text().replace('"10min"', '"2s"'))
    disk = venue.output_directory / "journal/journal-1"
    backup = disk.rename(tmp_path / "backup")
    shutil.rmtree(disk.with_name("journal-0"))
    return disk, backup


def cut_log_before_order(path):
    os.truncate(path, path.read_bytes().index(b"first") // 4096 * 4096)


def read_refusal(venue, expected_status, *arguments):
    """Repeats the venue's command, and stops it if it starts serving."""
    process = start_program(*venue.command, *arguments)
    if process.stdout.readline():
        process.terminate()
    return finish_program(process, expected_status).stderr


def test_launches_and_readers_find_replicas_that_moved_without_a_launcher(network):
    with serve_on_machines(network) as venue:
        buy_shares(venue, "first")
        venue.kill_venue()
        for number in (1, 2):
            network.power_off_machine(number)
            # The file ends with the number of unrecovered replicas once that is 0.
            wait_until(lambda: any(
                f"machine{number}".encode() not in (content := path.read_bytes()) and content.endswith(b"machine3\0")
                for path in network.directory.glob("data3/run-*/placement.bin")))
        network.power_off_machine(3)
        buy_shares(venue, "second")
        for number in (4, 5, 6):
            network.power_off_machine(number)

        # Only the two abandoned disks answer.
        for number in (1, 2, 4):
            network.start_machine(number)
        expected_launch = (venue.output_directory / "launch.bin").read_bytes()
        refusal = read_refusal(venue, 3)
        assert (venue.output_directory / "launch.bin").read_bytes() == expected_launch
        assert "cannot resume without journal-0" in refusal
        count_exported_fills(venue.output_directory, expected_status=3)

        for number in (3, 5, 6):
            network.start_machine(number)
        wait_until(lambda: count_exported_fills(venue.output_directory, expected_status=None) == 2)
        venue.start_venue()
        assert buy_shares(venue, "third") == ["first", "second", "third"]


def test_cluster_file_without_two_machines_of_a_group_is_refused(network):
    with serve_on_machines(network) as venue:
        buy_shares(venue, "first")
        venue.interrupt_venue()
        text = network.cluster_file.read_text()
        network.cluster_file.write_text(text.replace("[1-3]", "3"))
        assert "could lose commits" in read_refusal(venue, 2)
        network.cluster_file.write_text(text.replace("[1-3]", "[2-3]"))
        [disk] = network.directory.glob("data2/run-*/journal/journal-1")
        disk.rename(network.directory / "detached")
        assert "journal-1 on machine2 has not recovered" in read_refusal(venue, 2)
        (network.directory / "detached").rename(disk)
        venue.start_venue()
        assert buy_shares(venue, "second") == ["first", "second"]


def test_disk_is_not_abandoned_beside_a_peer_that_started_empty(tmp_path):
    with ServedVenue(tmp_path, SPEC) as venue:
        pause_third_replica(venue)
        buy_shares(venue, "first")
        kill_local_venue(venue)
        shutil.rmtree(venue.output_directory / "journal/journal-0")
        disk = venue.output_directory / "journal/journal-1"
        disk.rename(tmp_path / "detached")
        disk.touch()
        read_refusal(venue, 3)
        assert "could lose commits" in read_refusal(venue, 2, "--abandon-disk", "journal-1")
        disk.unlink()
        (tmp_path / "detached").rename(disk)
        venue.start_venue()
        assert buy_shares(venue, "second") == ["first", "second"]


@pytest.mark.parametrize("damage_log", [Path.unlink, lambda path: os.truncate(path, 50), cut_log_before_order],
                         ids=["deleted", "truncated", "cut_between_frames"])
def test_replica_without_its_whole_log_neither_proves_an_end_nor_permits_abandonment(tmp_path, damage_log):
    with ServedVenue(tmp_path, SPEC.replace('"2s"', '"10min"'), duration_seconds=120) as venue:
        commit_without_third_replica(venue)
        damage_log(venue.output_directory / "journal/journal-0/wal-0")
        count_exported_fills(venue.output_directory, expected_status=3)
        assert "could lose commits" in read_refusal(venue, 2, "--abandon-disk", "journal-1")
        venue.start_venue()
        assert buy_shares(venue, "second") == ["first", "second"]


def test_group_does_not_recover_while_two_replicas_have_lost_their_files(tmp_path):
    with ServedVenue(tmp_path, SPEC, duration_seconds=120) as venue:
        commit_without_third_replica(venue)
        disk = venue.output_directory / "journal/journal-1"
        shutil.rmtree(disk.with_name("journal-0"))
        disk.rename(tmp_path / "detached")
        assert "have both lost files" in read_refusal(venue, 3)
        shutil.rmtree(disk)
        (tmp_path / "detached").rename(disk)
        venue.start_venue()
        assert buy_shares(venue, "second") == ["first", "second"]


def test_refusal_ends_when_the_lost_files_are_copied_back(tmp_path):
    with ServedVenue(tmp_path, SPEC, duration_seconds=120) as venue:
        buy_shares(venue, "first")
        venue.interrupt_venue()
        journal_directory = venue.output_directory / "journal"
        shutil.copytree(journal_directory, tmp_path / "backup", ignore=shutil.ignore_patterns("journal-2"))
        for name in ("journal-0", "journal-1"):
            shutil.rmtree(journal_directory / name)
        assert "have both lost files" in read_refusal(venue, 3)
        shutil.copytree(tmp_path / "backup", journal_directory, dirs_exist_ok=True)
        venue.start_venue()
        assert buy_shares(venue, "second") == ["first", "second"]


@pytest.mark.parametrize("is_earlier_release", [False, True], ids=["this_release", "earlier_release"])
def test_interrupted_restore_does_not_end_the_refusal(tmp_path, is_earlier_release):
    with ServedVenue(tmp_path, SPEC.replace('"2s"', '"10min"'), duration_seconds=120) as venue:
        disk, backup = lose_both_copies_of_a_commit(venue, tmp_path)
        if is_earlier_release:
            (backup / "log-sizes").unlink()
        for pattern in ("identity-*", "*"):
            assert "have both lost files" in read_refusal(venue, 3)
            for path in backup.glob(pattern):
                shutil.copy(path, disk)
        venue.start_venue()
        assert buy_shares(venue, "second") == ["first", "second"]


def test_emptied_replica_does_not_recover_beside_a_damaged_log(tmp_path):
    tokens = ["first", "damaged", "third"]
    with ServedVenue(tmp_path, SPEC.replace('"2s"', '"10min"'), duration_seconds=120) as venue:
        commit_without_third_replica(venue, tokens)
        disk = venue.output_directory / "journal/journal-1"
        disk.rename(tmp_path / "detached")
        log = disk.with_name("journal-0") / "wal-0"
        log.write_bytes(log.read_bytes().replace(b"damaged", b"Damaged", 1))
        spec = venue.command[1]
        spec.write_text(spec.read_text().replace('"10min"', '"2s"'))
        for _ in ("first attempt", "second attempt"):
            assert "have both lost records" in read_refusal(venue, 3)
        shutil.copytree(tmp_path / "detached", disk, dirs_exist_ok=True)
        venue.start_venue()
        assert buy_shares(venue, "fourth") == [*tokens, "fourth"]


@pytest.mark.parametrize("pattern", ["journal/*", "journal"])
def test_group_without_any_files_does_not_start_empty(tmp_path, pattern):
    with ServedVenue(tmp_path, SPEC, duration_seconds=120) as venue:
        buy_shares(venue, "first")
        venue.interrupt_venue()
        for directory in list(venue.output_directory.glob(pattern)):
            shutil.rmtree(directory)
        assert "have both lost files" in read_refusal(venue, 3)


def test_backup_beside_a_lagging_replica_proves_no_end(tmp_path):
    with ServedVenue(tmp_path, SPEC.replace('"2s"', '"10min"'), duration_seconds=120) as venue:
        wait_for_replicas(venue)
        venue.interrupt_venue()
        disk = venue.output_directory / "journal/journal-1"
        shutil.copytree(disk, tmp_path / "backup")
        venue.start_venue()
        commit_without_third_replica(venue)
        shutil.rmtree(disk)
        (tmp_path / "backup").rename(disk)
        count_exported_fills(venue.output_directory, expected_status=3)
        complete_disk = disk.with_name("journal-0")
        complete_disk.rename(tmp_path / "detached")
        count_exported_fills(venue.output_directory, expected_status=3)
        (tmp_path / "detached").rename(complete_disk)
        venue.start_venue()
        assert buy_shares(venue, "second") == ["first", "second"]


def test_resumes_never_put_a_whole_group_on_one_machine(network):
    network.start_machines(3, 'feed = "unicast"\nmachine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]" }]')
    with ServedVenue(network.directory, SPEC.replace('"2s"', '"1s"'), duration_seconds=120,
                     arguments=["--cluster", network.cluster_file]) as venue:
        buy_shares(venue, "first")
        wait_for_replicas(venue)
        venue.interrupt_venue()
        text = network.cluster_file.read_text()
        network.cluster_file.write_text(text.replace("[1-3]", "[1-2]"))
        venue.start_venue()
        wait_for_replicas(venue)
        machines = [node["machine"] for node in read_status(venue.output_directory)["nodes"][:3]]
        venue.interrupt_venue()
        separate_machine = min(machines, key=machines.count)
        network.power_off_machine(int(separate_machine[-1]))
        assert "cannot resume without" in read_refusal(venue, 3)
        assert "needs two machines" in read_refusal(venue, 2, "--abandon-disk", separate_machine)


def test_machines_with_exchanged_data_directories_start_no_empty_journal(network):
    with serve_on_machines(network) as venue:
        buy_shares(venue, "first")
        venue.interrupt_venue()
        directories = sorted(network.directory.glob("data[123]/run-*/journal"))
        paths = [network.directory / "detached", *directories]
        for target, source in zip(paths, paths[1:] + paths[:1]):
            source.rename(target)
        assert "have both lost files" in read_refusal(venue, 3)


def test_resume_needs_no_empty_directory(network):
    with serve_on_machines(network) as venue:
        buy_shares(venue, "first")
        venue.interrupt_venue()
        for directory in list(network.directory.glob("data*/run-*/*")):
            if directory.is_dir() and not any(directory.iterdir()):
                directory.rmdir()
        venue.start_venue()
        assert buy_shares(venue, "second") == ["first", "second"]


def test_resume_ends_while_one_replica_waits_for_its_disk(tmp_path):
    with ServedVenue(tmp_path, SPEC, duration_seconds=120) as venue:
        venue.interrupt_venue()
        with (venue.output_directory / "journal/journal-1/lock").open("w") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            assert "journal-1 has failed: it waits for its disk" in finish_program(
                start_program(*venue.command), 3).stderr


def test_stopped_run_resumes_without_a_lost_machine(network):
    with serve_on_machines(network) as venue:
        buy_shares(venue, "first")
        wait_for_replicas(venue)
        venue.interrupt_venue()
        wait_until(lambda: len(list(network.directory.glob("data[23]/run-*/journal/*/shutdown"))) == 2)
        network.power_off_machine(1)
        venue.start_venue()
        assert buy_shares(venue, "second") == ["first", "second"]


def test_stopped_run_replaces_a_lost_disk_unless_a_peer_is_a_backup(tmp_path):
    with ServedVenue(tmp_path, SPEC, duration_seconds=120) as venue:
        lost_disk, peer = (venue.output_directory / "journal" / name for name in ("journal-0", "journal-1"))
        for token in ("first", "second"):
            buy_shares(venue, token)
            wait_for_replicas(venue)
            venue.interrupt_venue()
            shutil.copytree(peer, tmp_path / token)
            if token == "first":
                venue.start_venue()
        shutil.rmtree(lost_disk)
        lost_disk.touch()
        shutil.copytree(tmp_path / "first", peer, dirs_exist_ok=True)
        assert "--abandon-disk journal-0" in read_refusal(venue, 3)
        # The refused launch has restarted both peers.
        lost_disk.unlink()
        venue.start_venue()
        wait_for_replicas(venue)
        venue.interrupt_venue()
        shutil.rmtree(lost_disk)
        lost_disk.touch()
        venue.start_venue()
        assert buy_shares(venue, "third") == ["first", "second", "third"]


def test_replica_with_a_damaged_log_neither_proves_an_end_nor_permits_abandonment(tmp_path):
    tokens = ["first", "damaged", "third"]
    with ServedVenue(tmp_path, SPEC.replace('"2s"', '"10min"'), duration_seconds=120) as venue:
        commit_without_third_replica(venue, tokens)
        log = venue.output_directory / "journal/journal-0/wal-0"
        log.write_bytes(log.read_bytes().replace(b"damaged", b"Damaged", 1))
        assert f"{log} is damaged" in run_program("verify", venue.output_directory, expected_status=3).stdout.decode()
        count_exported_fills(venue.output_directory, expected_status=3)
        assert "wal-0 is damaged" in read_refusal(venue, 2, "--abandon-disk", "journal-1")
        venue.start_venue()
        assert buy_shares(venue, "fourth") == [*tokens, "fourth"]


def test_session_is_whole_only_if_two_stopped_replicas_prove_its_end(tmp_path):
    def check_readers(expected_status):
        session = f"{venue.output_directory}:live"
        fill_count = count_exported_fills(venue.output_directory, expected_status=expected_status)
        assert expected_status != 0 or fill_count == 1
        run_program("diff", session, session, "--orders", expected_status=expected_status)
        run_program("bundle", venue.output_directory, "--strategy", "TRADER", "--output", tmp_path / "session.bundle",
                    expected_status=expected_status)

    def count_records(directory):
        return len(read_replica(directory, ["live/TRADER"])["live/TRADER"])

    with ServedVenue(tmp_path, duration_seconds=120) as venue:
        buy_shares(venue, "first")
        check_readers(3)
        kill_local_venue(venue)
        for _ in range(10):
            if len(set(sorted(map(count_records, venue.output_directory.glob("journal/*")))[1:])) == 1:
                break
            check_readers(3)  # Only one replica had the last record at the kill.
            venue.start_venue()
            wait_for_replicas(venue)
            kill_local_venue(venue)
    check_readers(0)
    for name in ("journal-0", "journal-1"):
        shutil.rmtree(venue.output_directory / "journal" / name)
    check_readers(3)
