"""Delays by time of day, compute_delay, `replay --until TIME` and the export of positions."""

import random
import re
import struct
from itertools import pairwise

import pytest
from handmade_tape import SYMBOL_FIELD, encode_frame, encode_listing, encode_price, encode_system_event
from harness import ROOT, export_rows, generate_tape, read_summary, run_program, run_spec, write_spec
from report_page import evaluate_script

REFERENCE = (ROOT / "docs/reference/run-spec.md").read_text()
SAMPLES = re.search("### Delays by time of day.*?```csv\n(.*?)```", REFERENCE, re.DOTALL)[1]
TIMED_DELAY = re.search(r"`(\{ csv.*time_column.*?\})`", REFERENCE)[1]
COMPUTE_ENVIRONMENT = re.search("### Compute time.*?```toml\n(.*?)```", REFERENCE, re.DOTALL)[1]
HOUR = 3600 * 10**9
STRATEGIES = """
[[strategy]]
name = "quoter"
type = "market_maker"
"""


def write_scripted_spec(directory, settings, orders=(), add_times=("10:00:00",), strategy_settings=""):
    """Each of `add_times` offers 100 shares at 10.10. An order is a `time,side,quantity,price` that does not rest."""
    adds = [encode_frame("A", time, struct.pack(">QcI", reference, b"S", 100) + SYMBOL_FIELD + encode_price(10.10))
            for reference, time in enumerate(add_times, 1)]
    (directory / "day.itch").write_bytes(
        b"".join([encode_listing("09:00:00"), *adds, encode_system_event("16:00:00", "M")]))
    (directory / "orders.csv").write_text(
        "time,side,quantity,price,action,client_order_id,symbol,time_in_force\n" +
        "".join(f"{order},submit,{index},ACME,ioc\n" for index, order in enumerate(orders, 1)))
    return write_spec(directory, "day.itch", f'{settings}\n[[strategy]]\nname = "desk"\ntype = "scripted"\n'
                      f'parameters.orders_file = "orders.csv"\n{strategy_settings}')


def run_scripted(*arguments, **options):
    spec, run = write_scripted_spec(*arguments, **options)
    run_program("backtest", spec, "--output", run)
    return run


def list_delays(rows, start_column, end_column):
    return [row[end_column] - row[start_column] for row in rows]


def list_orders(run):
    return [row for row in export_rows(run, "sim", "outputs") if row["type"] == "submit"]


@pytest.mark.parametrize("samples", [
    SAMPLES, SAMPLES.replace("\n10", "\n2019-12-30 10").replace("\n11", "\n2019-12-27T11"),
    f"Latency (us);Time\r\n20000;{11 * HOUR}\r\n;\r\n20000;10:50 AM\r\n50;10:10\r\n50;{10 * HOUR}\r\n"])
def test_each_delay_follows_the_time_of_day(tmp_path, samples):
    (tmp_path / "acks.csv").write_text(samples)
    times = ["09:30:00", "10:00:00", "11:00:00", "15:00:00"]
    settings = "".join(f"environment.{key}_delay = {TIMED_DELAY}\n" for key in ("order", "report", "feed", "timer"))
    run = run_scripted(tmp_path, settings, [f"{time},buy,1,9" for time in times], times)
    inputs = export_rows(run, "sim", "inputs")
    expected_delays = [50_000, 50_000, 20_000_000, 20_000_000]
    assert list_delays(list_orders(run), "send_timestamp", "arrival_timestamp") == expected_delays
    assert [row["send_timestamp"] % 10**9 for row in list_orders(run)] == expected_delays
    for event_type in ("add", "accepted"):
        rows = [row for row in inputs if row["type"] == event_type]
        assert list_delays(rows, "exchange_timestamp", "delivery_timestamp") == expected_delays


def test_nearer_sample_is_more_likely_and_equal_times_are_mixed(tmp_path):
    (tmp_path / "acks.csv").write_text("time,latency_us\n10:00:00,1\n10:00:10,2\n10:00:10,3\n")
    orders = [f"10:00:02.{index:03},buy,1,9" for index in range(500)]
    run = run_scripted(tmp_path, f"environment.order_delay = {TIMED_DELAY}", orders)
    delays = list_delays(list_orders(run), "send_timestamp", "arrival_timestamp")
    assert 350 < delays.count(1000) < 420 and delays.count(2000) > 30 and delays.count(3000) > 30


@pytest.mark.parametrize("samples, delay, expected_message", [
    ("when,latency_us\n10:00,1\n", TIMED_DELAY, "acks.csv:1: the header has no time_column 'time'"),
    ("time,latency_us\n10:00,1\n,2\n", TIMED_DELAY, "acks.csv:3: '' is not a time of day"),
    ("time,latency_us\n36000000,1\n", TIMED_DELAY, "acks.csv:2: '36000000' is not a time of day"),
    ("time,latency_us\n2019-12-30T15:00:00Z,1\n", TIMED_DELAY, "acks.csv:2: '15:00:00Z' is not a time of day"),
    ("time,latency_us\n", TIMED_DELAY, "the file has no samples"),
    (SAMPLES, '{ csv = "acks.csv", time_column = "time" }', "'column'")])
def test_invalid_samples_are_refused(tmp_path, samples, delay, expected_message):
    (tmp_path / "acks.csv").write_text(samples)
    spec, run = write_scripted_spec(tmp_path, f"environment.order_delay = {delay}")
    assert expected_message in run_program("backtest", spec, "--output", run, expected_status=2).stderr


def test_inputs_queue_behind_the_compute_delay(tmp_path):
    run = run_scripted(tmp_path, COMPUTE_ENVIRONMENT + 'feed_delay = "0us"', ["10:00:00.00005,buy,1,9"],
                       ["10:00:00"] * 3 + ["10:00:00.00044"] * 2)
    inputs = [row for row in export_rows(run, "sim", "inputs") if 10 * HOUR <= row["delivery_timestamp"] < 11 * HOUR]
    assert [(row["type"], (row["delivery_timestamp"] - 10 * HOUR) // 1000) for row in inputs] == [
        ("add", 100), ("add", 200), ("add", 300), ("timer", 400), ("add", 540), ("add", 640), ("accepted", 740),
        ("canceled", 840)]
    assert [row["arrival_timestamp"] - 10 * HOUR for row in list_orders(run)] == [425_000]
    assert [row["delivery_timestamp"] - 10 * HOUR for row in export_rows(run, "sim", "reports")
            if row["type"] != "system"] == [740_000, 840_000]


def test_backlog_is_limited(tmp_path):
    run = run_scripted(tmp_path, 'environment = { compute_delay = "25s", feed_delay = "0us" }', [], ["10:00:00"] * 4)
    rows = [row for row in export_rows(run, "sim", "inputs") if row["type"] == "add"]
    assert list_delays(rows, "exchange_timestamp", "delivery_timestamp") == [25e9, 50e9, 60e9, 60e9]


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 30_000, 3)


def test_compute_delay_of_one_path_is_an_environment_difference(tmp_path, tape):
    spec, run = write_spec(tmp_path, tape, 'environment.live.compute_delay = "50ms"\n' + STRATEGIES)
    output = run_program("run", spec, "--output", run).stdout.decode()
    assert read_summary(run)["strategies"][0]["sim_vs_live"]["verdict"] == "environment", output
    assert "compute_delay" in run_program("diff", f"{run}:sim", f"{run}:live", expected_status=1).stdout.decode()


def test_halted_strategy_with_a_compute_delay_has_its_exports_and_view(tmp_path, tape):
    source = (ROOT / "examples/starter/quoter.py").read_text()
    (tmp_path / "quoter.py").write_text(source.replace(
        '        context.record_signal("position"', '        assert context.get_time() % 10**10 < 3 * 10**9\n'
        '        context.record_signal("position"'))
    text = 'environment.compute_delay = "400us"\n[[strategy]]\nname = "quoter"\npython = "quoter.py"\n'
    spec, run = write_spec(tmp_path, tape, text)
    run_program("run", spec, "--output", run, expected_status=3)
    run_program("verify", run)
    times = [row["delivery_timestamp"] for row in export_rows(run, "live", "reports")]
    assert times == sorted(times) and export_rows(run, "sim", "reports") == export_rows(run, "live", "reports")
    assert "AssertionError" in evaluate_script(run, tmp_path, 'return document.querySelector("main").innerText;')


def test_cluster_run_is_identical_and_verifies(tmp_path, tape, network):
    network.start_machines(3, "".join(
        f'[[machine]]\nname = "machine{number}"\naddress = "192.0.2.{number}"\n' for number in (1, 2, 3)))
    generator = random.Random(1)
    (tmp_path / "acks.csv").write_text("time,latency_us\n" + "".join(
        f"{19 * HOUR // 2 + generator.randrange(10**10)},{10 ** generator.uniform(1, 4)}\n" for _ in range(30_000)))
    text = "".join(f"environment.{key}_delay = {TIMED_DELAY}\n" for key in ("order", "report", "feed", "recovery"))
    text += 'environment.feed_loss = 0.01\nenvironment.compute_delay = { min = "1us", max = "2ms" }\n'
    text += "cluster.slice_messages = 500\n"
    run = run_spec(tmp_path, tape, text + STRATEGIES, "--cluster", network.cluster_file)
    assert read_summary(run)["strategies"][0]["sim_vs_live"]["verdict"] == "identical"
    run_program("verify", run)
    reports = export_rows(run, "live", "reports")
    inputs = export_rows(run, "live", "inputs")
    assert [row["delivery_timestamp"] for row in reports] == [
        row["delivery_timestamp"] for row in inputs if row["source"] == "report"]
    assert all(first["delivery_timestamp"] < second["delivery_timestamp"] for first, second in pairwise(inputs))
    positions = export_rows(run, "live", "positions")
    fill_sequences = [row["sequence"] for row in reports if row["type"] == "filled"]
    assert fill_sequences and [row["sequence"] for row in positions] == fill_sequences
    late_input = inputs[-100]
    seconds, nanoseconds = divmod(late_input["delivery_timestamp"], 10**9)
    time = f"{seconds // 3600}:{seconds // 60 % 60:02}:{seconds % 60:02}.{nanoseconds:09}"
    path = f"{run}:live"
    assert replay_until(path, "quoter", time) == replay_until(path, "quoter", late_input["event_index"])


def replay_until(path, strategy, until, expected_status=0):
    result = run_program("replay", path, "--strategy", strategy, "--until", until, expected_status=expected_status)
    return result.stdout.decode() + result.stderr


def test_replay_stops_at_a_time_of_day(tmp_path):
    run = run_scripted(tmp_path, "", [], ["10:31:07", "10:31:08", "10:31:08"])
    index = [row["event_index"] for row in export_rows(run, "sim", "inputs") if row["type"] == "add"][1]
    for time in ("10:31:07.5", "10:31:08.00002"):
        assert replay_until(f"{run}:sim", "desk", time) == replay_until(f"{run}:sim", "desk", index)
    assert "no input at that time or later" in replay_until(f"{run}:sim", "desk", "23:00", 2)
    assert "is not a time of day" in replay_until(f"{run}:sim", "desk", "10:61", 2)


def test_positions_start_at_the_starting_position(tmp_path):
    run = run_scripted(tmp_path, "", ["10:00:01,buy,30,10.10", "10:00:02,buy,40,10.10"],
                       strategy_settings="starting_positions.ACME = -50\nstarting_prices.ACME = 9.5")
    arguments = ["export", f"{run}:sim", "--stream", "positions", "--format"]
    assert run_program(*arguments, "csv").stdout.decode().splitlines()[:2] == [
        "strategy,sequence,type,symbol,side,price,quantity,exchange_timestamp,delivery_timestamp,fee,position",
        "desk,,starting_position,ACME,,9.50,,,,,-50"]
    fills = export_rows(run, "sim", "positions")[1:]
    assert [(row["quantity"], row["position"]) for row in fills] == [(30, -20), (40, 20)]
    assert "no wire format" in run_program(*arguments, "raw", expected_status=2).stderr
