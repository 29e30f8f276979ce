"""When a predictor starts, from which state, and what it may do."""

import select
import signal
import socket

import pytest
from harness import (digest_exports, finish_program, generate_tape, read_status, read_summary, read_verdicts,
                     run_program, run_spec, start_program, wait_until, write_spec)
from python_strategies import write_strategies

SETTINGS = "cluster.slice_messages = 500\ncluster.checkpoint_slices = 2\n"
PREDICTOR = "cluster.predictor = true\n"
# It sends an order at each trade. act runs at the 100th.
BUYER = """
    trade_count = 0
    def on_trade(self, context, event):
        self.trade_count += 1
        if self.trade_count == 100:
            self.act(open("/proc/self/comm").read().strip().removeprefix("lomond-"))
        context.submit_order(event.instrument_id, lomond.Side.BUY, event.price - 50 * lomond.CENT, 1)
    def on_save(self):
        return str(self.trade_count).encode()
    def on_load(self, state):
        self.trade_count = int(state)
    def act(self, process):
        import pwd, socket, subprocess, tempfile
        {action}
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 12_000, 2)


def run_buyer(tmp_path, tape, action, settings=PREDICTOR, name="run"):
    text = write_strategies(tmp_path, {"buyer": BUYER.format(action=action)})
    run = run_spec(tmp_path, tape, SETTINGS + settings + text, name=name)
    assert read_verdicts(run) == {"buyer": ("identical", "identical")}
    return run


@pytest.fixture(scope="module")
def expected_digests(tmp_path_factory, tape):
    return digest_exports(run_buyer(tmp_path_factory.mktemp("plain"), tape, "pass", ""))


def check_denial(run, attempt, expected_digests):
    counters = read_summary(run)["counters"]
    assert counters["denied_predictors"] == 2 and counters["predicted_steps"] > 0
    assert "failed_predictions" not in counters
    assert any(f"the strategy tried to {attempt}" in path.read_text() for path in (run / "logs").iterdir())
    assert digest_exports(run) == expected_digests


def test_private_files_are_allowed_and_discarded(tmp_path, tape, expected_digests):
    run = run_buyer(tmp_path, tape, 'os.makedirs("logs/day"); open("logs/day/" + process, "w").write("text"); '
                    'open(os.devnull, "w"); tempfile.NamedTemporaryFile().close(); pwd.getpwuid(os.getuid())')
    assert "denied_predictors" not in read_summary(run)["counters"]
    assert {path.name for path in run.glob("**/logs/day/*")} == {"sim", "live", "replay"}
    assert list(run.glob("predictors/*")) == []
    assert digest_exports(run) == expected_digests


def test_deleting_a_stopped_run_deletes_the_files_of_its_predictors(tmp_path, tape):
    text = write_strategies(tmp_path, {"buyer": BUYER.format(action='open("notes", "w").close(); time.sleep(60)')})
    spec, _ = write_spec(tmp_path, tape, SETTINGS + PREDICTOR + text)
    run = tmp_path / "runs" / "stopped"
    launcher = start_program("run", spec, "--output", run)
    wait_until(lambda: list(run.glob("predictors/**/notes")))
    launcher.send_signal(signal.SIGTERM)
    finish_program(launcher, 3)
    run_program("runs", run.parent, "--delete-older-than", 0)
    assert not run.exists()


@pytest.mark.parametrize("action", [
    'open("{directory}/" + process, "a")',
    'os.mkdir("{directory}/" + process)',
    'os.symlink("{directory}", "link"); open("link/" + process, "w")',
    'subprocess.run(["touch", "{directory}/" + process], check=True)'])
def test_write_outside_the_private_directory_ends_the_predictor(tmp_path, tape, expected_digests, action):
    (directory := tmp_path / "outside").mkdir()
    run = run_buyer(tmp_path, tape, action.format(directory=directory))
    assert {path.name for path in directory.iterdir()} == {"sim", "live", "replay"}
    check_denial(run, "write /", expected_digests)


@pytest.mark.parametrize("socket_type", ["SOCK_STREAM", "SOCK_DGRAM"])
def test_predictor_reaches_no_local_server(tmp_path_factory, tape, expected_digests, socket_type):
    directory = tmp_path_factory.mktemp("s")  # A socket's path has at most 107 bytes.
    with socket.socket(socket.AF_UNIX, getattr(socket, socket_type)) as server:
        server.bind(address := str(directory / "server"))
        if socket_type == "SOCK_STREAM":
            server.listen(16)
        run = run_buyer(directory, tape, f'client = socket.socket(socket.AF_UNIX, socket.{socket_type}); '
                        f'client.connect("{address}"); client.send(process.encode())')
        messages = []
        while select.select([server], [], [], 0)[0]:
            with server.accept()[0] if socket_type == "SOCK_STREAM" else server.dup() as connection:
                messages.append(connection.recv(100))
    assert sorted(messages) == [b"live", b"replay", b"sim"]
    check_denial(run, "use a socket", expected_digests)


def test_internet_socket_ends_the_predictor(tmp_path, tape, expected_digests):
    check_denial(run_buyer(tmp_path, tape, "socket.socket().close()"), "use a socket", expected_digests)


def test_predictor_of_a_restarted_worker_starts_at_the_checkpoint(tmp_path, tape, expected_digests):
    """The live worker dies at the 200th trade. A predictor that repeated an earlier one would be denied."""
    text = write_strategies(tmp_path, {"buyer": BUYER.format(action=f"""pass
    def on_book_update(self, context, event):
        if self.trade_count < 200 and "-live-buyer/" in os.getcwd() and os.path.exists("{tmp_path}/killed"):
            if open("/proc/self/comm").read() == "lomond-predict\\n":
                os.mkdir("{tmp_path}/repeated")
        if self.trade_count == 200 and open("/proc/self/comm").read() == "lomond-live\\n":
            if not os.path.exists("{tmp_path}/killed"):
                os.mkdir("{tmp_path}/killed")
                os.kill(os.getpid(), signal.SIGKILL)""")})
    run = run_spec(tmp_path, tape, SETTINGS + PREDICTOR + text)
    sessions = read_status(run)["sessions"]
    live, sim = sessions["live/buyer"], sessions["sim/buyer"]
    assert (live["started_predictors"], live["checkpoints_restored"]) == (2, 1)
    assert live.keys().isdisjoint({"denied_predictors", "failed_predictions"})
    assert live["dependent_commits"] < sim["dependent_commits"] + 10
    assert digest_exports(run) == expected_digests


def test_large_run_predicts_only_the_sessions_with_many_commits(tmp_path, tape):
    text = ('cluster.slice_messages = 2000\n[[strategy]]\nname = "quoter"\ntype = "market_maker"\n'
            'parameters = { timer_period = "10ms", requote_interval = "10ms", refresh_quotes = true }\n'
            + write_strategies(tmp_path, {f"idle{index}": "pass" for index in range(8)}))
    run, plain_run = run_spec(tmp_path, tape, PREDICTOR + text), run_spec(tmp_path, tape, text, name="plain")
    sessions, plain_sessions = read_status(run)["sessions"], read_status(plain_run)["sessions"]
    predicted_streams = {stream for stream, counters in sessions.items() if counters.get("started_predictors")}
    assert predicted_streams == {"sim/quoter", "live/quoter"}
    for stream in predicted_streams:
        assert 5 * sessions[stream]["dependent_commits"] < plain_sessions[stream]["dependent_commits"]
        assert not sessions[stream].get("failed_predictions")
    assert digest_exports(run) == digest_exports(plain_run)
