"""Runs a strategy that acts at given times, on a handmade tape."""

from handmade_tape import SYMBOL, encode_listing, encode_quote, encode_system_event, encode_trading_action
from harness import read_summary, run_spec
from statement_checks import parse_time

LATE_ORDERS = 'environment.live.order_delay = "5ms"\n'
LATE_REPORTS = 'environment.live.report_delay = "5ms"\n'


def format_timed_strategy(statements):
    """`statements` maps a time of day to a line of Python."""
    timers = "".join(f"        context.set_timer({parse_time(time)})\n" for time in statements)
    branches = "".join(f"        if timer_id == {index}: {line}\n" for index, line in enumerate(statements.values(), 1))
    return ("import lomond, random\nBUY, SELL = lomond.Side.BUY, lomond.Side.SELL\nclass Timed(lomond.Strategy):\n"
            f"    def on_start(self, context):\n{timers}    def on_timer(self, context, timer_id):\n{branches}")


def write_quoted_tape(directory, frames=b""):
    """Orders 1 and 2 quote 300 shares at 10.00 and 10.05 from 09:31."""
    path = directory / "day.itch"
    path.write_bytes(encode_system_event("03:00:00", "O") + encode_listing("03:01:00")
                     + encode_trading_action("03:02:00", "T") + encode_system_event("04:00:00", "S")
                     + encode_system_event("09:30:00", "Q") + encode_quote("09:31:00", 1, 10, 10.05) + frames
                     + encode_system_event("20:00:00", "C"))
    return path


def run_strategy(directory, source, settings, frames=b"", expected_status=0):
    """Writes the run to directory/run, and returns the strategy's object in its summary."""
    (directory / "timed.py").write_text(source)
    text = f'[[strategy]]\npython = "timed.py"\nname = "timed"\nsymbols = ["{SYMBOL}"]\n{settings}'
    run = run_spec(directory, write_quoted_tape(directory, frames), text, expected_status=expected_status)
    return read_summary(run)["strategies"][0]
