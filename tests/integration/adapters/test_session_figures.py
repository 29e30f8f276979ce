"""Totals, peaks and failed checks follow from the delivered inputs and the sent outputs, also after a halt."""

import pytest
from handmade_tape import (encode_hidden_trade, encode_listing, encode_quote, encode_system_event,
                           encode_trading_action)
from harness import export_rows, read_summary, run_program, run_spec
from python_strategies import write_strategies
from test_isolation import OVERWRITING_STRATEGY


@pytest.fixture
def tape(tmp_path):
    """Quotes 10.00 to 10.05 at 10:00, and trades 100 shares at 10.00 each millisecond from 10:00:01, 20 times."""
    path = tmp_path / "day.itch"
    path.write_bytes(b"".join([
        encode_system_event("03:00:00", "O"), encode_listing("03:10:00"), encode_trading_action("03:10:00", "T"),
        encode_system_event("04:00:00", "S"), encode_system_event("09:30:00", "Q"),
        encode_quote("10:00:00", 1, 10.00, 10.05),
        *(encode_hidden_trade(f"10:00:01.{index:03}", 100, 10.00) for index in range(20)),
        encode_system_event("16:00:00", "M"), encode_system_event("20:00:00", "C")]))
    return path


@pytest.fixture
def run_strategy(tmp_path, tape):
    """Returns a function that runs one class body and returns its entry of the summary."""
    def run(class_body, settings, expected_status, *arguments, **options):
        text = f"{settings}\n{write_strategies(tmp_path, {'tested': class_body})}"
        directory = run_spec(tmp_path, tape, text, *arguments, expected_status=expected_status, **options)
        return read_summary(directory)["strategies"][0]

    return run


BUYER = """
    def on_book_update(self, context, event):
        if event.side == lomond.Side.SELL:
            context.submit_order(0, lomond.Side.BUY, {price}, {quantity})
"""


def test_order_is_open_until_its_fill_is_delivered(run_strategy):
    """The acceptance and the fill of a marketable order have one delivery time."""
    strategy = run_strategy(BUYER.format(price=100_500, quantity=100) + """
    def on_order_accepted(self, context, event):
        if event.side == lomond.Side.BUY:
            context.submit_order(0, lomond.Side.SELL, 110_000, 100)
    """, "limits.max_peak_open_orders = 1", 1, command="backtest")
    assert strategy["sim"]["peak_open_orders"] == 2


def test_halt_counts_neither_undelivered_fills_nor_unsent_orders(tmp_path, run_strategy):
    strategy = run_strategy(BUYER.format(price=100_500, quantity=100) + """
    def on_order_accepted(self, context, event):
        context.submit_order(0, lomond.Side.SELL, 110_000, 100)
        raise KeyError()
    """, "limits.max_peak_position = 50", 3)
    expected = {"order_messages": 1, "fills": 0, "peak_position": 0, "orders_ended_by_halt": 1}
    for path in ("sim", "live"):
        assert {key: strategy[path][key] for key in expected} == expected
        assert export_rows(tmp_path / "run", path, "reports")[-1]["code"] == "h"


def test_halted_totals_depend_neither_on_prediction_nor_on_slices(tmp_path, run_strategy):
    body = BUYER.format(price=100_100, quantity=2000) + f"""
    def on_order_filled(self, context, event):
        context.submit_order(0, lomond.Side.SELL, 110_000, 100)
        assert not os.path.exists("{tmp_path}/failure")
    """
    run_strategy(body, "", 0, name="earlier", command="backtest")
    (tmp_path / "failure").touch()
    limit = "limits.max_peak_position = 100\n"
    predicted = run_strategy(body, limit, 3, "--predict-from", tmp_path / "earlier", name="predicted")
    sliced = run_strategy(body, limit + "cluster.slice_messages = 2", 3, name="sliced")
    del predicted["live"]["halt"]["reason"], sliced["live"]["halt"]["reason"]  # It names the output directory.
    assert predicted["live"] == sliced["live"] and sliced["live"]["peak_position"] == 100


def test_halt_in_recovery_keeps_the_totals_of_the_journal(tmp_path, run_strategy):
    strategy = run_strategy(BUYER.format(price=100_100, quantity=2000) + f"""
    def on_start(self, context):
        self.marker = "{tmp_path}/" + open("/proc/self/comm").read().strip()
        assert not os.path.exists(self.marker)
    def on_order_filled(self, context, event):
        context.submit_order(0, lomond.Side.SELL, 110_000, 100)
        if self.marker.endswith("live") and context.get_position(0) == 1000:
            os.mkdir(self.marker)
            os.kill(os.getpid(), signal.SIGKILL)
    """, "", 3)
    fill_count = sum(row["type"] == "filled" for row in export_rows(tmp_path / "run", "live", "reports"))
    assert strategy["live"]["fills"] == fill_count >= 9
    assert strategy["live"]["order_messages"] == len(export_rows(tmp_path / "run", "live", "outputs"))


def test_halt_in_recovery_exports_no_report_that_was_in_flight(tmp_path, run_strategy):
    """The fills of the next 20 ms are saved when the first one is delivered."""
    run_strategy(BUYER.format(price=100_100, quantity=2000) + f"""
    def on_start(self, context):
        self.marker = "{tmp_path}/" + open("/proc/self/comm").read().strip()
        assert not os.path.exists(self.marker)
    def on_order_filled(self, context, event):
        context.set_timer(context.get_time())
    def on_timer(self, context, timer_id):
        if timer_id == 3:
            os.mkdir(self.marker)
            os.kill(os.getpid(), signal.SIGKILL)
    """, 'environment.report_delay = "30ms"', 3)
    for path in ("sim", "live", "replay"):
        rows = export_rows(tmp_path / "run", path, "reports")
        assert [row["type"] for row in rows if row["client_order_id"]] == ["accepted", *["filled"] * 3, "canceled"]


@pytest.mark.parametrize("settings", ["", "cluster.predictor = true"], ids=["committed", "predicted"])
def test_halt_in_recovery_counts_every_report_that_was_handled(tmp_path, run_strategy, settings):
    """The acceptance and the fill arrive together, and no commit follows them."""
    strategy = run_strategy(BUYER.format(price=100_500, quantity=100) + f"""
    def on_start(self, context):
        self.is_live = open("/proc/self/comm").read() == "lomond-live\\n"
        assert not (self.is_live and os.path.exists("{tmp_path}/killed"))
    def on_trade(self, context, event):
        if self.is_live:
            os.mkdir("{tmp_path}/killed")
            os.kill(os.getpid(), signal.SIGKILL)
    """, settings, 3)
    rows = export_rows(tmp_path / "run", "live", "reports")
    assert [row["type"] for row in rows if row["client_order_id"]] == ["accepted", "filled"]
    assert (strategy["live"]["fills"], strategy["live"]["peak_position"]) == (1, 100)


@pytest.mark.parametrize("failure", ["raise KeyError()", "os.abort()"])
def test_position_difference_counts_until_the_halt(run_strategy, failure):
    """The cancel precedes the first trade only on `sim`."""
    strategy = run_strategy(BUYER.format(price=100_100, quantity=100) + f"""
    def on_start(self, context):
        context.set_timer(36_000_999 * lomond.MILLISECOND)
        context.set_timer(15 * 3600 * lomond.SECOND)
    def on_timer(self, context, timer_id):
        if timer_id == 2:
            {failure}
        context.cancel_order(1)
    """, 'environment.live.order_delay = "5ms"\nlimits.max_peak_position_difference = 50', 1)
    assert strategy["peak_position_difference"] == 100


@pytest.mark.parametrize("callback", ["on_start", "on_trade", "on_stop"])
def test_failed_check_survives_an_exception_in_its_call(tmp_path, run_strategy, callback):
    strategy = run_strategy(f"""
    def {callback}(self, context, *event):
        context.check_invariant(False, "is hedged")
        raise KeyError()
    """, "", 1)
    breach = strategy["limit_breaches"][0]
    assert (breach["key"], breach["name"]) == ("check_invariant", "is hedged")
    run_program("verify", tmp_path / "run")


@pytest.mark.parametrize("command, callback, failure", [
    ("run", "on_trade", "os.abort()"), ("backtest", "on_start", "os.abort()"), ("backtest", "on_stop", "os._exit(0)"),
    ("backtest", "on_trade", "time.sleep(3600)")])
def test_failed_check_survives_the_end_of_its_process(tmp_path, run_strategy, command, callback, failure):
    strategy = run_strategy(f"""
    def {callback}(self, context, *event):
        context.check_invariant(False, "is hedged")
        {failure}
    """, 'cluster.callback_timeout = "2s"', 1, command=command)
    breach = strategy["limit_breaches"][0]
    assert (breach["key"], breach["name"]) == ("check_invariant", "is hedged")
    assert strategy["sim"]["halt"]["cause"] == "strategy_failure"
    run_program("verify", tmp_path / "run")


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_failed_check_survives_a_stray_write_in_its_call(tmp_path, run_strategy, command):
    strategy = run_strategy(OVERWRITING_STRATEGY.format(0, "os.abort()").replace(
        "import ctypes", 'import ctypes; context.check_invariant(False, "is hedged")'), "", 1, command=command)
    breach = strategy["limit_breaches"][0]
    assert (breach["key"], breach["name"]) == ("check_invariant", "is hedged")
    assert "overwrote memory" in strategy["sim"]["halt"]["reason"]
    run_program("verify", tmp_path / "run")


def test_automatic_order_id_does_not_wrap(run_strategy):
    strategy = run_strategy("""
    def on_trade(self, context, event):
        context.submit_order(0, lomond.Side.BUY, 90_000, 100, client_order_id=2**64 - 1)
        context.submit_order(0, lomond.Side.BUY, 90_000, 100)
    """, "", 3, command="backtest")
    assert "no automatic client_order_id follows" in strategy["sim"]["halt"]["reason"]


@pytest.mark.parametrize("callback", ["on_start", "on_trade"])
def test_caught_flood_error_still_halts(run_strategy, callback):
    strategy = run_strategy(f"""
    def {callback}(self, context, *event):
        try:
            while not context.get_open_orders():
                for _ in range(1_000_000):
                    context.cancel_timer(1)
                context.submit_order(context.get_instrument_id("ACME"), lomond.Side.BUY, 10_000, 100)
        except Exception:
            pass
    """, 'cluster.callback_timeout = "600s"', 3, command="backtest")
    assert strategy["sim"]["halt"]["reason"].startswith("flood: more than 1000000")
