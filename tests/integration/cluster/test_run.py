"""The parity job on a local cluster."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import (BUILD_DIRECTORY, NOISY_ENVIRONMENT, PROGRAM, digest_exports, export_rows, export_stream,
                     finish_program, generate_tape, get_plugin_path, read_status, read_summary, read_verdicts,
                     run_program, run_spec, start_program, wait_for_progress, wait_until, write_spec)
from python_strategies import write_strategies

from promises.cluster import list_process_names

STRATEGIES = """
[[strategy]]
type = "market_maker"
symbols = ["S0001", "S0002", "S0007"]
[[strategy]]
type = "momentum"
[[strategy]]
type = "pairs"
symbols = ["S0001", "S0003"]
[[strategy]]
type = "basket"
[[strategy]]
type = "twap"
symbols = ["S0002", "S0040"]
start_time = "09:30:02.5001"
[[strategy]]
type = "observer"
"""
SPEC = NOISY_ENVIRONMENT + STRATEGIES
IDENTICAL = ("identical", "identical")


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 200_000, 40)


@pytest.fixture(scope="module")
def reference_run(tmp_path_factory, tape):
    return run_spec(tmp_path_factory.mktemp("reference"), tape, SPEC, "--engines", 1)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_bundled_strategies_trade_and_agree_on_all_paths(reference_run):
    assert set(read_verdicts(reference_run).values()) == {IDENTICAL}
    traders = {row["strategy"] for row in export_rows(reference_run, "live", "reports") if row["type"] == "filled"}
    assert traders == {"market_maker", "momentum", "pairs", "basket", "twap"}
    assert read_summary(reference_run)["counters"]["snapshots_served"] > 0
    assert read_status(reference_run)["progress"] == 1
    run_program("verify", reference_run)


def test_real_tapes_give_verdicts(tmp_path, real_tape):
    types = ["market_maker", "momentum", "pairs", "twap", "observer", "clock_reader"]
    # The tapes span hours, in which the default periods would give millions of timer events.
    text = NOISY_ENVIRONMENT + "".join(f'[[strategy]]\ntype = "{name}"\nparameters.timer_period = "20s"\n'
                                       for name in types)
    verdicts = read_verdicts(run_spec(tmp_path, real_tape, text, expected_status=1))
    assert verdicts.pop("clock_reader") == ("strategy", "strategy")
    assert set(verdicts.values()) == {IDENTICAL}


@pytest.mark.parametrize("settings", [
    "[cluster]\nengines = 3\ngateways = 2\nhosts = 3\nslice_messages = 3000\njournal_groups = 2",
    "[cluster]\nengines = 40\n[faults]\npacket_loss = 0.05",
    '[cluster]\nfeed = "unicast"\n[faults]\npacket_loss = 0.05\npacket_duplication = 0.05\npacket_reordering = 0.05\n'
    "packet_burst_loss = 0.002",
], ids=["many_nodes", "lossy_multicast", "lossy_unicast"])
def test_cluster_shape_and_packet_faults_change_no_byte(tmp_path, tape, reference_run, settings):
    output_directory = run_spec(tmp_path, tape, SPEC + settings)
    assert digest_exports(output_directory) == digest_exports(reference_run)
    counters = read_summary(output_directory)["counters"]
    assert "faults" not in settings or min(counters["packets_dropped"], counters["gap_requests"]) > 50


def test_delays_longer_than_the_window_do_not_deadlock(tmp_path, tape):
    text = '[cluster]\nwindow_slices = 2\nslice_messages = 4000\n[environment]\norder_delay = "1500ms"\n' \
           'report_delay = "2s"\nfeed_delay = "1s"\n' + STRATEGIES
    assert set(read_verdicts(run_spec(tmp_path, tape, text)).values()) == {IDENTICAL}


def test_rounds_and_restarts_change_no_byte(tmp_path):
    """A live host has 32 sessions, and the smallest lead between them."""
    tape = generate_tape(tmp_path / "short.itch", 10_000, 40, duration="4s")
    text = SPEC + "".join(f'[[strategy]]\nname = "joiner-{index}"\ntype = "market_maker"\nsymbols = ["S0001"]\n'
                          f'start_time = "09:30:{index / 16:07.4f}"\n' for index in range(62))
    text += "[cluster]\nhosts = 2\ngateways = 2\nwindow_slices = 1\nslice_messages = 100\ncheckpoint_slices = 8\n"
    for index, (action, node) in enumerate([("kill_worker", "host"), ("kill", "gateway-0"), ("kill", "host")] * 2):
        text += f'[[faults.event]]\naction = "{action}"\nnode = "{node}"\nprogress = 0.{index + 2}\n'
    output_directory = run_spec(tmp_path, tape, text)
    assert set(read_verdicts(output_directory).values()) == {IDENTICAL}
    backtest = run_spec(tmp_path, tape, text, name="backtest", command="backtest")
    assert digest_exports(output_directory) == digest_exports(backtest, "sim")


def test_session_with_few_steps_needs_no_book_index_on_live_unless_its_worker_restarts(tmp_path):
    tape = generate_tape(tmp_path / "dense.itch", 1_200_000, 4, duration="4s")
    text = NOISY_ENVIRONMENT + '[[strategy]]\ntype = "twap"\nparameters.timer_period = "1s"\n' \
        "[cluster]\nslice_messages = 20000\nwindow_slices = 3\ncheckpoint_slices = 4\n"
    expected = digest_exports(run_spec(tmp_path, tape, text, name="backtest", command="backtest"), "sim")
    kill = '[[faults.event]]\naction = "kill_worker"\nnode = "host-0"\nprogress = 0.5\n'
    for name, faults in (("quiet", ""), ("killed", kill)):
        output_directory = run_spec(tmp_path, tape, text + faults, name=name)
        assert set(read_verdicts(output_directory).values()) == {IDENTICAL}
        assert digest_exports(output_directory) == expected
        counters = read_summary(output_directory)["counters"]
        assert counters["slices_without_index"] > 0
        assert ("slices_indexed_privately" in counters) == bool(faults)


def test_hosts_drop_the_instruments_of_a_session_that_has_ended(tmp_path):
    tape = generate_tape(tmp_path / "wide.itch", 200_000, 300)
    (tmp_path / "brief.py").write_text("import lomond\nclass Brief(lomond.Strategy):\n"
                                       "    def on_book_update(self, context, event):\n"
                                       "        raise RuntimeError('ends')\n")
    symbols = [f"S{rank:04}" for rank in range(2, 290)]
    text = NOISY_ENVIRONMENT + f'[[strategy]]\npython = "{tmp_path}/brief.py"\nsymbols = {symbols}\n' \
        '[[strategy]]\ntype = "market_maker"\nsymbols = ["S0001", "S0002", "S0007"]\n' \
        '[cluster]\nfeed = "unicast"\nhosts = 1\nslice_messages = 1000\n'
    run = run_spec(tmp_path, tape, text, expected_status=3)
    assert read_verdicts(run)["market_maker"] == IDENTICAL
    assert read_summary(run)["counters"]["subscriptions_narrowed"] > 0
    alone = run_spec(tmp_path, tape, text, "--strategy", "market_maker", name="alone")
    for stream in ("inputs", "reports"):
        assert export_rows(run, "live", stream, "market_maker") == export_rows(alone, "live", stream, "market_maker")


def test_one_strategy_alone_gives_the_same_reports_and_another_seed_does_not(tmp_path, tape, reference_run):
    expected = export_stream(reference_run, "live", "reports", "pairs")
    alone = run_spec(tmp_path, tape, SPEC, "--strategy", "pairs")
    reseeded = run_spec(tmp_path, tape, SPEC, "--strategy", "pairs", "--seed", 2, name="reseeded")
    assert export_stream(alone, "live", "reports", "pairs") == expected
    assert export_stream(reseeded, "live", "reports", "pairs") != expected


def test_backtest_gives_the_bytes_of_the_cluster(tmp_path, tape, reference_run):
    assert digest_exports(run_spec(tmp_path, tape, SPEC, command="backtest"), "sim") == digest_exports(reference_run)


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_run_leaves_no_process_and_resumes(tmp_path, tape, reference_run, stop_signal):
    pause = '[[faults.event]]\naction = "partition"\nnode = "gateway"\nprogress = 0.3\nduration = "500s"\n'
    settings = "[cluster]\nslice_messages = 2000\ncheckpoint_slices = 8\n"
    spec, output_directory = write_spec(tmp_path, tape, SPEC + settings + pause)
    launcher = start_program("run", spec, "--output", output_directory)
    status = wait_for_progress(output_directory, 0.3)
    assert "another run" in run_program("run", spec, "--output", output_directory, expected_status=2).stderr
    # The launcher_pid of this copy is in use, as it may be after a reboot.
    (tmp_path / "copy").mkdir()
    for name in ("run.bin", "status.bin"):
        shutil.copy(output_directory / name, tmp_path / "copy")
    assert [read_status(path)["state"] for path in (output_directory, tmp_path / "copy")] == ["running", "interrupted"]
    processes = list_process_names(launcher.pid)
    # The partition does not hold the sim path, whose workers may have finished.
    workers = {f"{path}/{name}" for path in ("live", "replay") for name in read_verdicts(reference_run)}
    assert set(processes.values()) >= workers | {node["name"] for node in status["nodes"]}
    launcher.send_signal(stop_signal)
    finish_program(launcher, 3 if stop_signal == signal.SIGINT else -signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, processes)))
    assert read_status(output_directory)["state"] == "interrupted"
    run_program("diff", f"{output_directory}:sim", f"{output_directory}:live", expected_status=3)

    run_spec(tmp_path, tape, SPEC + settings)
    assert read_summary(output_directory)["counters"]["checkpoints_restored"] > 0
    assert digest_exports(output_directory) == digest_exports(reference_run)


def test_directory_of_another_run_is_refused(tmp_path, tape, reference_run):
    spec, _ = write_spec(tmp_path, tape, SPEC)
    assert "seed" in run_program("run", spec, "--seed", 9, "--output", reference_run, expected_status=2).stderr
    other_build = run_program("run", spec, "--output", reference_run, planted_bug="skip_gap", expected_status=2)
    assert "different build of lomond" in other_build.stderr
    assert "not empty" in run_program("run", spec, "--output", tmp_path, expected_status=2).stderr


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_inconsistent_tape_names_the_position_and_gives_no_verdict(tmp_path, tape, command):
    content = tape.read_bytes()
    delete_unknown_order = b"\x00\x13D\x00\x01\x00\x00" + (10**14).to_bytes(6, "big") + (7).to_bytes(8, "big")
    (tmp_path / "bad.itch").write_bytes(content + delete_unknown_order)
    spec, output_directory = write_spec(tmp_path, "bad.itch", '[[strategy]]\ntype = "observer"')
    message = run_program(command, spec, "--output", output_directory, expected_status=2).stderr
    assert f"byte offset {len(content)}, message index 200000" in message
    assert not (output_directory / "summary.json").exists()


def test_failing_strategies_halt_alone(tmp_path, tape, reference_run):
    expected_reasons = {"crash": "Segmentation fault", "exit": "exit status 0", "throw": "not calibrated",
                        "invalid_argument": "instrument_id=999", "hang": "callback_timeout", "flood_orders": "flood",
                        "flood_timers": "flood", "crash_in_constructor": "Segmentation fault", "none": None}
    text = SPEC + '[cluster]\ncallback_timeout = "5s"\n' + "".join(
        f'[[strategy]]\nname = "{name}"\nlibrary = "{get_plugin_path("failing_strategy")}"\nsymbols = ["S0001"]\n'
        f'parameters = {{ failure = "{name}" }}\n' for name in expected_reasons)
    output_directory = run_spec(tmp_path, tape, text, expected_status=3)

    (fatal_output,) = export_rows(output_directory, "live", "outputs", "none")
    for strategy in read_summary(output_directory)["strategies"]:
        name, comparison = strategy["name"], strategy["sim_vs_live"]
        reason = expected_reasons.get(name)
        assert comparison["verdict"] == ("incomplete" if reason else "identical"), name
        assert not reason or reason in str(comparison)
        if reason and name not in ("flood_timers", "crash_in_constructor"):
            assert f"event {fatal_output['event_index']}" in str(comparison)
    assert export_stream(output_directory, "live", "reports", "basket") == \
        export_stream(reference_run, "live", "reports", "basket")


def test_callback_that_waits_for_a_core_has_not_hung(tmp_path, tape):
    text = f'[cluster]\ncallback_timeout = "2s"\n[[strategy]]\nlibrary = "{get_plugin_path("failing_strategy")}"\n' \
           'parameters = { failure = "wait_for_core" }\n'
    assert len(export_rows(run_spec(tmp_path, tape, text, command="backtest"), "sim", "outputs")) == 1


def test_unrecoverable_gap_halts_only_the_affected_sessions(tmp_path, tape, reference_run):
    output_directory = run_spec(tmp_path, tape, SPEC, planted_bug="lose_feed_range", expected_status=3)
    verdicts = read_verdicts(output_directory)
    assert (verdicts["observer"], verdicts["pairs"]) == (("incomplete", "incomplete"), IDENTICAL)
    assert "messages" in str(read_summary(output_directory)["strategies"])
    assert export_stream(output_directory, "live", "reports", "pairs") == \
        export_stream(reference_run, "live", "reports", "pairs")


@pytest.mark.skipif(os.geteuid() != 0, reason="the other tests already run without root")
def test_runs_without_root(tape):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o777)
        subprocess.run(["cmake", "--install", BUILD_DIRECTORY, "--prefix", directory], check=True)
        strategies = '[[strategy]]\ntype = "twap"\n' + write_strategies(
            directory, {"own": "def on_start(self, context): assert os.getuid() == 1234"})
        spec, output_directory = write_spec(directory, shutil.copy(tape, directory), strategies)
        subprocess.run([directory / "bin/lomond", "run", spec, "--output", output_directory], user=1234,
                       group=1234, cwd=directory, check=True)
        assert read_verdicts(output_directory) == {"twap": IDENTICAL, "own": IDENTICAL}


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
def test_root_of_a_container_reads_the_spec_of_another_user(tmp_path, tape):
    spec, output_directory = write_spec(tmp_path, tape, '[[strategy]]\ntype = "twap"')
    spec.chmod(0o600)
    os.chown(spec, 1234, 1234)
    prefix = ["setpriv", "--bounding-set", "-sys_admin", "--inh-caps", "-sys_admin"]
    run_program("run", spec, "--output", output_directory, prefix=prefix)
    assert read_verdicts(output_directory) == {"twap": IDENTICAL}


def test_old_runs_are_deleted(tmp_path, reference_run):
    for name in ("old", "new"):
        shutil.copytree(reference_run, tmp_path / name)
    (tmp_path / "notes").mkdir()
    os.utime(tmp_path / "old" / "run.bin", (0, 0))
    assert b"deleted" in run_program("runs", tmp_path, "--delete-older-than", 7).stdout
    assert sorted(path.name for path in tmp_path.iterdir()) == ["new", "notes"]


def test_program_needs_only_glibc():
    lines = subprocess.run(["readelf", "-d", PROGRAM], capture_output=True, text=True, check=True).stdout.splitlines()
    libraries = {line.split("[")[1].split(".so")[0] for line in lines if "NEEDED" in line}
    assert "libc" in libraries and libraries <= {"libc", "libm", "ld-linux-x86-64"}
