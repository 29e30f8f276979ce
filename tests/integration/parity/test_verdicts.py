"""Verdicts of real cluster runs, and the commands diff, replay, verify and bundle."""

import json
import re
import shutil
import struct

import pytest
from harness import (NOISY_ENVIRONMENT, export_rows, export_stream, generate_tape, get_plugin_path, read_summary,
                     read_verdicts, run_program, run_spec)

QUIET_SIM = '[environment.sim]\norder_delay = "25us"\nreport_delay = "25us"\n'
QUOTER = '[[strategy]]\nname = "quoter"\ntype = "market_maker"\nsymbols = ["S0001", "S0002"]\n'
RECORDER = f'[[strategy]]\nname = "recorder"\nlibrary = "{get_plugin_path("signal_recorder")}"\nsymbols = ["S0003"]\n'


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 60_000, 10)


@pytest.fixture(scope="module")
def noisy_run(tmp_path_factory, tape):
    return run_spec(tmp_path_factory.mktemp("noisy"), tape, NOISY_ENVIRONMENT + QUIET_SIM + RECORDER + QUOTER)


def diff_runs(left, right, expected_status=1, strategy="quoter"):
    result = run_program("diff", left, right, "--strategy", strategy, "--json", expected_status=expected_status)
    return json.loads(result.stdout)["strategies"][0]


def compare_exports(left, right):
    """Returns the first event index at which two (directory, path) pairs differ."""
    return min(min(left_row["event_index"], right_row["event_index"])
               for stream in ("inputs", "outputs")
               for left_row, right_row in zip(export_rows(*left, stream, "quoter"),
                                              export_rows(*right, stream, "quoter"))
               if {**left_row, "arrival_timestamp": 0} != {**right_row, "arrival_timestamp": 0})


def test_noise_is_environment_and_passes_the_run_but_not_the_diff(noisy_run):
    assert set(read_verdicts(noisy_run).values()) == {("environment", "identical")}
    comparison = diff_runs(f"{noisy_run}:sim", f"{noisy_run}:live")
    assert comparison["first_divergence"]["event_index"] == compare_exports((noisy_run, "sim"), (noisy_run, "live"))
    totals = read_summary(noisy_run)["strategies"][1]
    assert comparison["pnl_difference"] == pytest.approx(totals["live"]["pnl"] - totals["sim"]["pnl"])
    assert diff_runs(f"{noisy_run}:live", f"{noisy_run}:replay", 0)["first_divergence"] is None


@pytest.mark.parametrize("live_delays, expected_race", [
    ('order_delay = "5.1ms"',
     "The cancel of order 812 arrived 4.1ms after its fill in live and 300us before it in sim."),
    # The fill precedes the late timer, so live sends no cancel.
    ('timer_delay = "5ms"',
     "Order 812 at 100.01 filled in live, 300us after the cancel that sim sent for its order 812 at that price had "
     "arrived."),
], ids=["both_cancel", "sim_cancels"])
def test_cancel_that_crosses_a_fill_is_named_and_exceeds_a_limit(tmp_path, live_delays, expected_race):
    def encode_message(message_type, milliseconds, body):
        timestamp = (12 * 3600_000 + milliseconds) * 10**6
        return struct.pack(">HcHH", 11 + len(body), message_type, 1, 0) + timestamp.to_bytes(6, "big") + body

    symbol = b"AAPL    "
    (tmp_path / "race.itch").write_bytes(
        encode_message(b"R", 0, symbol + b"QN" + struct.pack(">I", 100) + b"NCZ PNN1N" + bytes(4) + b"N")
        + encode_message(b"A", 1, struct.pack(">QcI8sI", 1, b"B", 500, symbol, 1_000_000))
        + encode_message(b"A", 2, struct.pack(">QcI8sI", 2, b"S", 500, symbol, 1_001_000))
        + encode_message(b"E", 2001, struct.pack(">QIQ", 1, 100, 1))
        + encode_message(b"X", 3000, struct.pack(">QI", 1, 100)))
    (tmp_path / "orders.csv").write_text("time,action,client_order_id,symbol,side,price,quantity,time_in_force\n"
                                         "12:00:01,submit,812,AAPL,buy,100.01,100,day\n12:00:02,cancel,812,,,,,\n")
    text = f'[environment.live]\n{live_delays}\n[environment.sim]\norder_delay = "0.7ms"\n' \
           '[limits]\nmax_position_difference = 99\n' \
           '[[strategy]]\ntype = "scripted"\nparameters = { orders_file = "orders.csv" }\n'
    strategy = read_summary(run_spec(tmp_path, "race.itch", text, expected_status=1))["strategies"][0]
    comparison = strategy["sim_vs_live"]
    assert (comparison["verdict"], strategy["is_limit_exceeded"]) == ("environment", True)
    assert comparison["race"] == expected_race
    assert (comparison["position_difference"], comparison["pnl_difference"]) == (100, 4)


@pytest.mark.parametrize("bug, expected_verdict", [
    ("wrong_fill_price", "venue"), ("missing_fill", "venue"), ("fill_twice", "venue"), ("late_report", "adapter")])
def test_planted_bug_is_found_after_noise(tmp_path, tape, noisy_run, bug, expected_verdict):
    run = run_spec(tmp_path, tape, NOISY_ENVIRONMENT + QUIET_SIM + QUOTER, planted_bug=bug, expected_status=1)
    comparison = read_summary(run)["strategies"][0]["sim_vs_live"]
    assert comparison["verdict"] == expected_verdict
    assert comparison["first_divergence"]["event_index"] == compare_exports((noisy_run, "live"), (run, "live"))


def test_followers_that_skip_a_record_accuse_neither_the_strategy_nor_the_venue(tmp_path, tape):
    text = NOISY_ENVIRONMENT + QUIET_SIM + QUOTER
    [strategy] = read_summary(run_spec(tmp_path, tape, text, planted_bug="skip_followed_record",
                                       expected_status=1))["strategies"]
    assert strategy["sim_vs_live"]["verdict"] == strategy["live_vs_replay"]["verdict"] == "adapter"
    repeated_checks = [re.search("run, (.*) read other", text)[1] for text in strategy["sim_vs_live"]["warnings"]]
    assert repeated_checks == ["a replay of sim", "an audit of sim", "an audit of live"]
    assert strategy["sim_vs_live"]["first_divergence"]["labels"] == ["a replay of live", "live"]


def test_checks_survive_kills_of_their_host_and_workers(tmp_path, tape, noisy_run):
    """Each kill of a worker selects the next of the three on the replay host."""
    faults = [("kill_worker", progress) for progress in (0.3, 0.35, 0.4, 0.45)] + [("kill", 0.8)]
    text = NOISY_ENVIRONMENT + QUIET_SIM + QUOTER + "[cluster]\nslice_messages = 1000\ncheckpoint_slices = 2\n"
    for action, progress in faults:
        text += f'[[faults.event]]\naction = "{action}"\nnode = "host-2"\nprogress = {progress}\n'
    summary = read_summary(run_spec(tmp_path, tape, text))
    assert summary["counters"]["audits_resumed"] > 0
    [actual], expected = summary["strategies"], read_summary(noisy_run)["strategies"][1]
    for strategy in (actual, expected):
        del strategy["sim_vs_live"]["first_divergence"]["annotations"]
    assert actual == expected


@pytest.mark.parametrize("bug", ["drop_report", "duplicate_report", "skip_gap"])
def test_transport_bug_halts_before_delivery(tmp_path, tape, bug):
    text = "[faults]\npacket_loss = 0.2\n" + QUOTER
    run = run_spec(tmp_path, tape, text, planted_bug=bug, expected_status=3)
    comparison = read_summary(run)["strategies"][0]["sim_vs_live"]
    halt = comparison["halts"]["right"]
    assert (comparison["verdict"], comparison["first_divergence"], halt["cause"]) == ("incomplete", None, "adapter")
    assert halt["reason"] in comparison["explanation"]


def test_host_whose_clock_lags_delivers_no_event_before_its_timestamp(tmp_path, tape):
    text = 'clock = "wall"\n[wall]\nstart_time = "09:30:01"\nend_time = "09:30:05"\nspeed = 2\n' + QUOTER
    run = run_spec(tmp_path, tape, text, planted_bug="lagging_host_clock")
    assert read_verdicts(run) == {"quoter": ("environment", "identical")}
    run_program("verify", run)


def test_wall_clock_noise_is_environment(tmp_path, tape):
    text = 'clock = "wall"\n[wall]\nstart_time = "09:30:01"\nend_time = "09:30:05"\nspeed = 2\n' + QUOTER
    run = run_spec(tmp_path, tape, text)
    assert read_verdicts(run) == {"quoter": ("environment", "identical")}
    strategy = read_summary(run)["strategies"][0]
    assert sum(strategy["sim_vs_live"]["recorded_delays"]["right"]["order"]) == strategy["live"]["order_messages"]
    assert diff_runs(f"{run}:replay", f"{run}:sim")["verdict"] == "environment"
    run_program("verify", run)


@pytest.mark.parametrize("text, expected_verdict, expected_words", [
    ("seed = 5\n" + NOISY_ENVIRONMENT + QUOTER, "environment", "Timing explains"),
    (QUOTER + "parameters = { quantity = 101 }", "strategy", "parameter 'quantity'"),
    ("[venue]\nmax_order_quantity = 99\n" + QUOTER, "venue", "venue limits differ"),
    (NOISY_ENVIRONMENT + "[cluster]\nslice_messages = 777\n" + QUOTER, "identical", "are equal"),
], ids=["seed", "parameter", "limits", "slices"])
def test_backtest_is_compared_with_another_run(tmp_path, tape, noisy_run, text, expected_verdict, expected_words):
    backtest = run_spec(tmp_path, tape, text, command="backtest")
    assert "P2" in read_summary(backtest)["durability"]
    comparison = diff_runs(f"{backtest}:sim", f"{noisy_run}:live", int(expected_verdict != "identical"))
    assert comparison["verdict"] == expected_verdict
    assert expected_words in comparison["explanation"]


def test_file_that_changed_between_two_runs_is_not_timing(tmp_path, tape):
    (tmp_path / "reader.py").write_text(f"""import lomond
class Reader(lomond.Strategy):
    def on_stop(self, context):
        context.record_signal("value", int(open("{tmp_path}/state/value").read()))
""")
    (tmp_path / "state").mkdir()
    sessions = []
    for value in (1, 2):
        (tmp_path / "state" / "value").write_text(str(value))
        text = f'environment.feed_delay = "{value}us"\n[[strategy]]\nname = "reader"\npython = "reader.py"\n'
        sessions.append(f"{run_spec(tmp_path, tape, text, name=f'run{value}')}:live")
    comparison = diff_runs(*sessions, strategy="reader")
    assert comparison["verdict"] == "strategy" and "a file that has changed" in comparison["explanation"]


def test_other_tape_is_venue(tmp_path, noisy_run):
    backtest = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 60_000, 10, seed=2), QUOTER, command="backtest")
    assert diff_runs(f"{backtest}:sim", f"{noisy_run}:live")["verdict"] == "venue"


def test_missing_build_leaves_the_cause_unproven(tmp_path, tape, noisy_run):
    backtest = run_spec(tmp_path, tape, RECORDER, command="backtest")
    [build] = (backtest / "builds").iterdir()
    shutil.rmtree(backtest / "builds")
    comparison = diff_runs(f"{backtest}:sim", f"{noisy_run}:live", 3, "recorder")
    assert comparison["first_divergence"]["fields"]
    assert "unproven" in comparison["explanation"] and f"{build}: No such file" in comparison["explanation"]


def test_crash_is_incomplete_and_recurs_in_replay_but_not_in_diff(tmp_path, tape):
    text = f'[[strategy]]\nname = "quoter"\nlibrary = "{get_plugin_path("failing_strategy")}"\n' \
           'parameters = { failure = "crash" }\n'
    run = run_spec(tmp_path, tape, text, expected_status=3)
    other_run = run_spec(tmp_path, tape, NOISY_ENVIRONMENT + text, name="other", expected_status=3)
    comparison = diff_runs(f"{run}:sim", f"{other_run}:live", 3)
    assert "Segmentation fault" in comparison["explanation"] and comparison["first_divergence"]
    replay = ("replay", f"{run}:sim", "--strategy", "quoter")
    run_program(*replay, "--until", comparison["halts"]["left"]["event_index"])
    run_program(*replay, expected_status=-11, cwd=tmp_path)


@pytest.mark.parametrize("damage", ["truncate", "corrupt"])
def test_one_bad_replica_changes_no_verdict_and_three_give_no_certificate(tmp_path, noisy_run, damage):
    run = shutil.copytree(noisy_run, tmp_path / "copy")

    def damage_replica(index):
        for path in filter(lambda path: path.is_file(), (run / "journal" / f"journal-{index}").rglob("*")):
            content = path.read_bytes()
            half = len(content) // 2
            path.write_bytes(content[:half] + (b"" if damage == "truncate" else b"\x55" * (len(content) - half)))

    damage_replica(0)
    assert diff_runs(f"{run}:sim", f"{run}:live") == diff_runs(f"{noisy_run}:sim", f"{noisy_run}:live")
    assert b"warning" in run_program("verify", run).stdout
    damage_replica(1)
    damage_replica(2)
    assert diff_runs(f"{run}:live", f"{run}:replay", 3)["verdict"] == "incomplete"
    assert run_program("verify", run, expected_status=None).returncode in (1, 3)


def test_replay_matches_every_path_and_names_the_first_output_of_another_build(noisy_run):
    for path in ("sim", "live", "replay"):
        assert b"All outputs match" in run_program("replay", f"{noisy_run}:{path}", "--strategy", "quoter").stdout
    result = run_program("replay", f"{noisy_run}:live", "--strategy", "recorder", "--library",
                         get_plugin_path("failing_strategy"), expected_status=1)
    assert b"differ" in result.stdout and b"signal" in result.stdout


@pytest.mark.skipif(shutil.which("gdb") is None, reason="gdb is not installed")
def test_replay_stops_under_gdb(noisy_run):
    index = export_rows(noisy_run, "live", "outputs", "recorder")[-1]["event_index"]
    replay = ("replay", f"{noisy_run}:live", "--strategy", "recorder", "--until", index)
    assert f"Stopped before event {index}," in run_program(*replay).stdout.decode()
    commands = ("run", "break SignalRecorder::on_trade", "continue", "continue")
    debugger = ("gdb", "-nx", "-batch", "-iex=set debuginfod enabled off",
                *(f"-ex={text}" for text in commands), "--args")
    output = run_program(*replay, prefix=debugger).stdout.decode()
    assert "SIGTRAP" in output and output.count("Breakpoint 1, ") == 1 and "All outputs match" in output


def test_bundle_replaces_the_run_directory(tmp_path, tape, noisy_run):
    bundle = tmp_path / "recorder.bundle"
    run_program("bundle", noisy_run, "--strategy", "recorder", "--output", bundle)
    assert export_stream(bundle, "live", "feed") == export_stream(noisy_run, "live", "feed", "recorder")
    assert export_rows(bundle, "live", "inputs", "recorder") == export_rows(noisy_run, "live", "inputs", "recorder")
    run_program("replay", f"{bundle}:live", "--strategy", "recorder")
    backtest = run_spec(tmp_path, tape, RECORDER, command="backtest")
    assert diff_runs(f"{bundle}:live", f"{backtest}:sim", strategy="recorder")["verdict"] == "environment"

    run_program("diff", f"{bundle}:live", f"{bundle}:replay")
    content = bundle.read_bytes()
    # The blocks are zstd frames in the order of their streams' names: two audits, and then the feed's manifests.
    block_offsets = [match.start() for match in re.finditer(re.escape(b"\x28\xb5\x2f\xfd"), content)]
    for offset, path in [(block_offsets[0] + 11, "sim"), (block_offsets[2] + 11, "replay")]:
        bundle.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1:])
        run_program("diff", f"{bundle}:live", f"{bundle}:{path}", expected_status=3)
    bundle.write_bytes(content[:-1])
    assert "damaged" in run_program("verify", bundle, expected_status=3).stderr
    bundle.write_bytes(content[:8] + b"\x7f" + content[9:])
    assert "format version 127" in run_program("verify", bundle, expected_status=2).stderr


def test_verify_checks_the_blocks_of_idle_partitions(tmp_path, noisy_run):
    bundle = tmp_path / "recorder.bundle"
    run_program("bundle", noisy_run, "--strategy", "recorder", "--output", bundle)
    run_program("verify", bundle)
    content = bundle.read_bytes()
    block_offsets = [match.start() for match in re.finditer(re.escape(b"\x28\xb5\x2f\xfd"), content)]
    # Most blocks belong to partitions without the strategy's instrument.
    offset = block_offsets[len(block_offsets) // 2]
    bundle.write_bytes(content[:offset] + b"\0" + content[offset + 1:])
    run_program("diff", f"{bundle}:live", f"{bundle}:replay")
    assert f"damaged block at byte {offset}".encode() in run_program("verify", bundle, expected_status=1).stdout


def test_usage_errors_name_the_fix(noisy_run, tape):
    live = f"{noisy_run}:live"
    for arguments, expected_words in [
        (("diff", noisy_run, live), ":sim"),
        (("diff", f"{noisy_run}:lvie", live), "live"),
        (("diff", f"{tape}:live", live), "nor a bundle"),
        (("replay", live, "--strategy", "qouter"), "did you mean 'quoter'"),
        (("replay", live, "--strategy", "quoter", "--until", 10**9), "past the end"),
        (("export", live, "--stream", "fills", "--format", "csv"), "reports"),
        (("bundle", noisy_run, "--strategy", "quoter", "--output", noisy_run), "regular file"),
    ]:
        assert expected_words in run_program(*arguments, expected_status=2).stderr
