"""P2: two replicas are sufficient."""

import shutil

from expected_failure import check_setup, expect_failure
from harness import finish_program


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
