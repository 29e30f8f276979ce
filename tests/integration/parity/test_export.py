"""lomond export."""

import io
import json
import os
import struct

import pandas
import pytest
from documented_export import read_export_as_documented
from harness import NOISY_ENVIRONMENT, export_rows, export_stream, generate_tape, get_plugin_path, run_program, run_spec

FORMULA = '=SUM("a",1)'
SPEC = NOISY_ENVIRONMENT + f"""
[[strategy]]
name = "recorder"
library = "{get_plugin_path("signal_recorder")}"
symbols = ["S0003"]
parameters = {{ name = '{FORMULA}' }}
[[strategy]]
name = "quoter"
type = "market_maker"
symbols = ["S0001", "S0002"]
start_time = "09:30:02"
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 20_000, 5)


@pytest.fixture(scope="module")
def run(tmp_path_factory, tape):
    return run_spec(tmp_path_factory.mktemp("export"), tape, SPEC)


def split_frames(content):
    stream = io.BytesIO(content)
    return [stream.read(int.from_bytes(prefix, "big")) for prefix in iter(lambda: stream.read(2), b"")]


@pytest.mark.parametrize("stream", ["feed", "reports", "inputs", "outputs"])
def test_both_table_formats_load_in_pandas_with_equal_values(run, stream):
    from_csv = pandas.read_csv(io.BytesIO(export_stream(run, "live", stream, "quoter", "csv")))
    from_json = pandas.read_json(io.BytesIO(export_stream(run, "live", stream, "quoter", "jsonl")), lines=True)
    assert len(from_csv) > 100 and from_csv["price"].dtype == float
    pandas.testing.assert_frame_equal(from_csv, from_json, check_dtype=False)


def test_raw_feed_is_the_tape_apart_from_tracking_numbers(run, tape):
    def remove_tracking_numbers(content):
        return [message[:3] + message[5:] for message in split_frames(content)]

    assert remove_tracking_numbers(export_stream(run, "live", "feed")) == remove_tracking_numbers(tape.read_bytes())


def test_feed_of_a_strategy_has_only_its_instruments(run):
    rows = export_rows(run, "live", "feed", "quoter")
    assert rows == [row for row in export_rows(run, "live", "feed") if row["symbol"] in (None, "S0001", "S0002")]
    assert len(split_frames(export_stream(run, "live", "feed", "quoter"))) == len(rows)


def test_raw_reports_are_the_ouch_form_of_the_rows(run):
    rows = export_rows(run, "live", "reports", "quoter")
    messages = split_frames(export_stream(run, "live", "reports", "quoter"))
    assert [row["sequence"] for row in rows] == list(range(1, len(messages) + 1))
    fills = [(row["exchange_timestamp"], row["quantity"], round(row["price"] * 10_000))
             for row in rows if row["type"] == "filled"]
    assert fills and fills == [struct.unpack_from(">xQ14xII", message) for message in messages if message[:1] == b"E"]


def test_raw_inputs_of_a_late_joiner_follow_the_rows(run):
    rows = export_rows(run, "live", "inputs", "quoter")
    assert [row["event_index"] for row in rows] == list(range(len(rows)))
    messages = split_frames(export_stream(run, "live", "inputs", "quoter"))
    for row, message in zip([row for row in rows if row["source"] != "timer"], messages, strict=True):
        timestamp = message[5:11] if row["source"] == "feed" else message[1:9]
        assert int.from_bytes(timestamp, "big") == row["exchange_timestamp"]


def test_orders_arrive_when_the_venue_accepts_them(run):
    arrival_times = [row["arrival_timestamp"] for row in export_rows(run, "live", "outputs") if row["type"] == "submit"]
    reports = export_rows(run, "live", "reports")
    assert arrival_times == [row["exchange_timestamp"] for row in reports if row["type"] in ("accepted", "rejected")]


def test_all_strategies_come_in_name_order_and_no_cell_is_a_formula(run):
    table = pandas.read_csv(io.BytesIO(export_stream(run, "live", "outputs", None, "csv")))
    assert list(table["strategy"].unique()) == ["quoter", "recorder"]
    assert set(table[table["strategy"] == "recorder"]["name"]) == {"'" + FORMULA}
    assert export_rows(run, "live", "outputs", "recorder")[0]["name"] == FORMULA


EXTREME_VALUE_STRATEGY = """
import lomond

class Extremes(lomond.Strategy):
    def on_start(self, context):
        for client_order_id in (2**53 + 1, 2**64 - 1):
            context.submit_order(0, lomond.Side.BUY, 1235, 100, client_order_id=client_order_id)
        context.set_timer(2**58 + 1)
        for name, value in (("007", 0.1 + 0.2), ("nan", -0.0), ("NA", 5e-324), ("true", 2.0**66), ("1e5", -1e999),
                            ("two\\r\\nlines", float("nan"))):
            context.record_signal(name, value)
"""


def test_pandas_calls_of_the_manual_keep_every_value(tmp_path, tape):
    (tmp_path / "extremes.py").write_text(EXTREME_VALUE_STRATEGY)
    run = run_spec(tmp_path, tape, '[[strategy]]\nname = "0012"\npython = "extremes.py"\nsymbols = ["S0003"]\n',
                   command="backtest")
    for stream in ("inputs", "reports", "outputs"):
        lines = export_stream(run, "sim", stream, None, "jsonl").splitlines()
        expected_rows = [json.loads(line, parse_int=str, parse_float=str) for line in lines]
        for file_format in ("csv", "jsonl"):
            path = tmp_path / f"{stream}.{file_format}"
            path.write_bytes(export_stream(run, "sim", stream, None, file_format))
            for column, values in read_export_as_documented(path).items():
                format_value = (lambda value: float(value).hex()) if values.dtype == float else str
                expected = [None if row.get(column) is None or (column, row[column]) == ("value", "nan")
                            else format_value(row[column]) for row in expected_rows]
                assert [None if pandas.isna(value) else format_value(value) for value in values] == expected, column


# It modifies an order between two reports with one delivery time, and halts with reports in flight.
REPRICING_STRATEGY = """
import lomond

class Repricer(lomond.Strategy):
    acceptance_count = 0

    def on_book_update(self, context, event):
        if 0 < event.bid_price < event.ask_price:
            context.submit_order(0, lomond.Side.BUY, event.ask_price, 5000, lomond.IMMEDIATE_OR_CANCEL)

    def on_order_accepted(self, context, event):
        for order in context.get_open_orders(0):
            context.modify_order(order.client_order_id, order.price - lomond.CENT, order.quantity)
        self.acceptance_count += 1
        if self.acceptance_count == 300:
            raise RuntimeError("halt")
"""


def test_rows_do_not_depend_on_the_path_the_slice_size_or_prediction(tmp_path, tape):
    (tmp_path / "repricer.py").write_text(REPRICING_STRATEGY)
    text = NOISY_ENVIRONMENT + '[[strategy]]\npython = "repricer.py"\nsymbols = ["S0001"]\n[cluster]\n'
    exports = set()
    for name, setting in (("predicted", "predictor = true"), ("sliced", "slice_messages = 100")):
        run = run_spec(tmp_path, tape, text + setting, name=name, expected_status=3)
        exports |= {tuple(export_stream(run, path, stream, None, "csv") for stream in ("reports", "outputs"))
                    for path in ("sim", "live", "replay")}
    assert len(exports) == 1


@pytest.mark.parametrize("file_format", ["csv", "jsonl"])
def test_rows_do_not_depend_on_the_number_of_formatting_threads(tmp_path, file_format):
    tape = generate_tape(tmp_path / "day.itch", 20_000, 1)
    run = run_spec(tmp_path, tape, '[[strategy]]\ntype = "market_maker"\n', command="backtest")
    one_core = ("taskset", "--cpu-list", min(os.sched_getaffinity(0)))
    expected = export_stream(run, "sim", "inputs", None, file_format, prefix=one_core)
    assert expected.count(b"\n") > 3 * 4096
    assert export_stream(run, "sim", "inputs", None, file_format) == expected
    with open("/dev/full", "w") as full_disk:
        result = run_program("export", f"{run}:sim", "--stream", "inputs", "--format", file_format, stdout=full_disk,
                             expected_status=3)
    assert "No space left" in result.stderr
