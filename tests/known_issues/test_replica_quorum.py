"""P2: two replicas are sufficient."""

import shutil

from expected_failure import check_setup, expect_failure
from harness import finish_program, run_program
from promises.test_replica_placement import (commit_without_third_replica, cut_log_before_order,
                                             lose_both_copies_of_a_commit, read_refusal)
from served_venue import ServedVenue


@expect_failure("after a crash, an intact replica cannot be told from a backup")
def test_crashed_run_resumes_on_two_intact_replicas(run):
    with check_setup():
        text = run.write_trader()
        run.start_launcher(text)
        run.wait_for_hold()
        run.wait_for_nodes("journal")
        run.stop_run()
        for path in run.output_directory.glob("journal/*/shutdown"):
            path.unlink()  # A crash leaves none.
        lost_disk = run.output_directory / "journal" / "journal-0"
        shutil.rmtree(lost_disk)
        lost_disk.touch()
        run.release_strategies()
        run.start_launcher('failure_timeout = "1s"\n' + text)
        result = finish_program(run.launcher, None)
        assert result.returncode == 0 or "cannot recover, because journal-0 has failed" in result.stderr
    assert result.returncode == 0


def is_lost_commit_reported(directory):
    directory.mkdir()
    with check_setup(), ServedVenue(directory, 'failure_timeout = "10min"\n', duration_seconds=120) as venue:
        commit_without_third_replica(venue)
        logs = [log for log in venue.output_directory.glob("journal/*/wal-0") if b"first" in log.read_bytes()]
        assert len(logs) == 2
        for log in logs:
            content = log.read_bytes()
            log.write_bytes(content[:content.index(b"first") // 4096 * 4096].ljust(len(content), b"\0"))
    result = run_program("export", f"{venue.output_directory}:live", "--stream", "reports", "--format", "jsonl",
                         expected_status=None)
    return result.returncode == 3 or b'"filled"' in result.stdout


@expect_failure("two logs whose last frames are overwritten equal those of a crash before these frames")
def test_commit_that_two_logs_have_lost_is_reported(tmp_path):
    """If the logs divide their records into different frames, they can end unequally, and a reader reports that."""
    assert all(is_lost_commit_reported(tmp_path / str(attempt)) for attempt in range(5))


@expect_failure("a copy that stops inside its last log, before `log-sizes`, equals a complete older backup")
def test_restore_that_stops_inside_its_last_file_does_not_end_the_refusal(tmp_path):
    with check_setup(), ServedVenue(tmp_path, 'failure_timeout = "10min"\n', duration_seconds=120) as venue:
        disk, backup = lose_both_copies_of_a_commit(venue, tmp_path)
        assert "have both lost files" in read_refusal(venue, 3)
        shutil.copytree(backup, disk, ignore=shutil.ignore_patterns("log-sizes"), dirs_exist_ok=True)
        cut_log_before_order(disk / "wal-0")
        errors = read_refusal(venue, None)
    assert "have both lost files" in errors
