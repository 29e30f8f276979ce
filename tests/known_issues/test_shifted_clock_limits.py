"""A replay has the shifted clock only until its destructor, and only while its system calls ignore the time."""

import pytest
from expected_failure import check_setup, expect_failure
from harness import generate_tape, read_verdicts, run_spec
from python_strategies import write_strategies

CALLS_WITH_THE_REAL_CLOCK = {
    "process": "os.system('true')",
    "connection": ("import socket; server = socket.create_server(('127.0.0.1', 0)); "
                   "socket.create_connection(server.getsockname())"),
    "outside_write": "open('{directory}/log', 'a').close()",
    "data_file_status": "os.stat('{directory}/day.itch')",
}


@expect_failure("the replay restarts with the real clock, which has the same date")
@pytest.mark.parametrize("name", CALLS_WITH_THE_REAL_CLOCK)
def test_seed_from_the_date_is_a_divergence_beside_other_calls(tmp_path, name):
    with check_setup():
        # The date is relative, so that midnight cannot fall into the run.
        tape = generate_tape(tmp_path / "day.itch", 300, 1)
        text = write_strategies(tmp_path, {"seeded": f"""
            def on_start(self, context):
                {CALLS_WITH_THE_REAL_CLOCK[name].format(directory=tmp_path)}
                context.record_signal("seed", (time.time() - {tape.stat().st_mtime - 1}) // 86_400)
            """})
        directory = run_spec(tmp_path, tape, text, expected_status=None)
    assert "strategy" in read_verdicts(directory)["seeded"]


@expect_failure("the deadline has the shifted clock, and the exit handler has the real one")
def test_exit_handler_reaches_the_deadline_of_a_callback(tmp_path):
    with check_setup():
        text = write_strategies(tmp_path, {"sleeping": """
            def on_start(self, context):
                import atexit
                deadline = time.time() + 0.01
                atexit.register(lambda: time.sleep(max(0, deadline - time.time())) or open("flushed", "w").close())
            """})
        directory = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 300, 1),
                             '[cluster]\ncallback_timeout = "3s"\n' + text)
        assert list(directory.glob("work/live/*/flushed"))
    assert list(directory.glob("work/replay/*/flushed"))
