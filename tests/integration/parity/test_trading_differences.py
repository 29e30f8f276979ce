"""The orders, fills and races that a verdict names are those that really differed."""

import re
import struct

from handmade_tape import SYMBOL_FIELD, encode_deletes, encode_frame, encode_hidden_trade, encode_price, encode_quote
from harness import generate_tape, run_program, run_spec
from report_page import evaluate_script
from timed_strategy import LATE_ORDERS, LATE_REPORTS, format_timed_strategy, parse_time, run_strategy

BID = "context.submit_order(0, BUY, 100_100, 100)"
TAKE = "context.submit_order(0, BUY, 100_400, {})".format
# An order sent at 10:00 takes 12 shares and then the rest. If it is 5 ms late, it has one fill.
SHORT_LIVED_OFFER = b"".join(
    encode_frame("A", "09:32:00", struct.pack(">QcI", reference, b"S", shares) + SYMBOL_FIELD + encode_price(10.04))
    for reference, shares in ((3, 12), (4, 1000))) + encode_deletes("10:00:00.002", 3)


def encode_trades(*times, shares=100, price=10):
    return b"".join(encode_hidden_trade(time, shares, price) for time in times)


def find_first_pair(directory, kind, statements, settings, frames):
    strategy = run_strategy(directory, format_timed_strategy(statements), settings, frames)
    return strategy["sim_vs_live"][f"first_differing_{kind}"]


def test_extra_fill_is_not_paired_with_a_later_fill_of_equal_terms(tmp_path):
    statements = {"10:00:00": BID, "10:00:00.999": "context.cancel_order(1)", "10:00:01.2": BID}
    pair = find_first_pair(tmp_path, "fill", statements, LATE_ORDERS, encode_trades("10:00:01", "10:00:01.5"))
    assert (pair["index"], pair["left"], pair["right"]["exchange_timestamp"]) == (0, {}, parse_time("10:00:01"))
    assert pair["race"].startswith("The cancel of order 1 arrived")


def test_fills_in_another_order_are_shown_on_both_paths_after_the_orders_differ(tmp_path):
    statements = {"10:00:00": BID,
                  "10:00:00.001": "context.submit_order(0, BUY, 90_000, 1 + context.get_order(1).is_pending)",
                  "10:00:01": "context.cancel_all_orders(0)", "10:00:02": BID,
                  "10:00:03": "context.submit_order(0, BUY, 100_500, 7)"}
    pair = find_first_pair(tmp_path, "fill", statements, LATE_ORDERS, encode_trades("10:00:03.002"))
    assert [pair[side].get("client_order_id") for side in ("left", "right")] == [4, 3]


def test_fill_that_is_split_on_one_path_is_shown_on_both(tmp_path):
    pair = find_first_pair(tmp_path, "fill", {"10:00:00": TAKE(23), "10:00:00.5": TAKE(12)}, LATE_ORDERS,
                           SHORT_LIVED_OFFER)
    assert [(pair[side].get("client_order_id"), pair[side].get("quantity")) for side in ("left", "right")] == [
        (1, 12), (1, 23)]


def test_extra_cancel_is_not_paired_with_the_cancel_of_another_order(tmp_path):
    requote = f"context.cancel_all_orders(0); {BID}"
    statements = {"10:00:00": requote, "10:00:01.001": requote, "10:00:01.5": "context.cancel_order(2)"}
    pair = find_first_pair(tmp_path, "order", statements, LATE_REPORTS, encode_trades("10:00:01"))
    assert (pair["left"], pair["right"].get("type"), pair["right"].get("client_order_id")) == ({}, "cancel", 1)


def test_order_with_another_price_is_not_paired_with_a_later_order_at_that_price(tmp_path):
    source = format_timed_strategy({"10:00:00": BID, "10:00:00.8": BID}) + """\
    def on_order_accepted(self, context, event):
        if event.client_order_id == 1:
            context.submit_order(0, BUY, 100_000 + 100 * (context.get_time() % 10**9 > 10**6), 100)
"""
    pair = run_strategy(tmp_path, source, LATE_REPORTS)["sim_vs_live"]["first_differing_order"]
    assert [pair[side].get("client_order_id") for side in ("left", "right")] == [2, 2]


def find_pair_of_delayed_bid(directory, statements):
    """`sim` bids at once. `live` sends an offer at the same price first, and that bid after 0.5 s."""
    bid, offer = (f"context.submit_order(0, {side}, 100_200, 100)" for side in ("BUY", "SELL"))
    statements = {"10:00:00": BID,
                  "10:00:00.001": f"self.is_late = context.get_order(1).is_pending; self.is_late or {bid}",
                  "10:00:00.1": f"self.is_late and {offer}", "10:00:00.5": f"self.is_late and {bid}", **statements}
    return find_first_pair(directory, "order", statements, LATE_REPORTS, b"")


def test_earlier_order_is_not_hidden_by_a_distant_order_of_equal_terms(tmp_path):
    pair = find_pair_of_delayed_bid(tmp_path, {"10:00:00.2": "context.cancel_order(1)"})
    assert [pair[side].get("side") for side in ("left", "right")] == ["buy", "sell"]
    assert pair["race"].startswith("When sim decided on")


def test_report_is_not_paired_with_that_of_another_order_with_its_token(tmp_path):
    assert 'only sim had received the report "accepted order 2: buy' in find_pair_of_delayed_bid(tmp_path, {})["race"]


def test_bundle_has_the_checks_of_an_environment_verdict(tmp_path):
    run_strategy(tmp_path, format_timed_strategy({"10:00:00": BID}), LATE_REPORTS)
    bundle = tmp_path / "timed.bundle"
    run_program("bundle", tmp_path / "run", "--strategy", "timed", "--output", bundle)
    assert b"environment" in run_program("diff", f"{bundle}:sim", f"{bundle}:live", expected_status=1).stdout


def test_race_of_an_order_names_the_report_that_only_one_path_had(tmp_path):
    statements = {
        "10:00:00": TAKE(23), "11:00:00": BID, "12:00:00": BID,
        "12:00:00.001": "context.submit_order(0, BUY, 97_000 if context.get_order(3).is_pending else 96_000, 100)"}
    pair = find_first_pair(tmp_path, "order", statements, LATE_ORDERS, SHORT_LIVED_OFFER)
    assert 'the report "accepted order 3:' in pair["race"] and "had arrived in sim" in pair["race"]


def test_race_that_follows_a_breach_is_not_its_cause(tmp_path):
    source = format_timed_strategy({"10:00:00": "context.submit_order(0, BUY, 100_100, 500)"})
    source += "    def on_order_filled(self, context, event):\n        context.cancel_all_orders(0)\n"
    strategy = run_strategy(tmp_path, source, 'environment.order_delay = "10ms"\nlimits.max_peak_position = 99',
                            encode_trades("10:00:05", "10:00:05.005"), expected_status=1)
    assert strategy["live"]["cancel_fill_races"] == 1 and "race" not in strategy["limit_breaches"][0]


def test_page_does_not_call_the_divergent_order_noise(tmp_path):
    source = format_timed_strategy({
        "10:00:00": BID,
        "10:00:00.001": "context.submit_order(0, BUY, 99_000, random.SystemRandom().randint(1, 999_999))"})
    run_strategy(tmp_path, source, LATE_REPORTS + 'environment.live.timer_delay = "100us"', expected_status=1)
    text = evaluate_script(tmp_path / "run", tmp_path, "return detail.innerText;")
    assert "First differing order" in text and "noise" not in text


def test_deviation_includes_the_starting_position(tmp_path):
    source = format_timed_strategy({"10:00:00": "context.submit_order(0, BUY, 100_100, 1000)",
                                    "10:00:01.999": "context.cancel_order(1)"})
    strategy = run_strategy(tmp_path, source, LATE_ORDERS + "starting_positions.ACME = 1000",
                            encode_trades("10:00:01", "10:00:02", shares=200))
    assert "mean position: 1300 in live, 1200 in sim" in [
        measure["description"] for measure in strategy["deviation"]["measures"]]


def test_page_compares_events_of_different_sessions_by_time(tmp_path):
    """The check has a greater index in `sim` than the later divergence has in `live`, whose reports are late."""
    source = format_timed_strategy({"10:00:00": f"[{BID} for _ in range(20)]",
                                    "10:00:01": 'context.check_invariant(False, "hedged")',
                                    "10:00:02": 'context.record_signal("draw", random.SystemRandom().random())'})
    run_strategy(tmp_path, source, 'environment.live.report_delay = "30s"', expected_status=1)
    text = evaluate_script(tmp_path / "run", tmp_path, "return detail.innerText;")
    assert "Check failed in sim" in text and "follows the first divergent event" not in text


def test_physical_event_can_be_a_cause_on_the_wall_clock(tmp_path):
    run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 3_000, 2, duration="1s"),
                   'clock = "wall"\nwall.start_time = "09:30"\n[[strategy]]\ntype = "clock_reader"\n',
                   expected_status=1)
    (run / "annotations.txt").write_text(f"{parse_time('09:30:00')} injected pause of gateway-0\n")
    (run / "summary.json").unlink()
    run_program("run", tmp_path / "run.toml", "--output", run, expected_status=1)
    output = run_program("diff", f"{run}:sim", f"{run}:live", expected_status=1).stdout.decode()
    for text in (output, evaluate_script(run, tmp_path, "return detail.innerText;")):
        assert re.search(r"Physical events nearby\s*[^\n]*wall clock", text)


def test_report_behind_the_deciding_one_is_not_received_although_it_has_the_same_time(tmp_path):
    source = format_timed_strategy({
        "10:00:00": "self.send_time = context.get_time(); [context.submit_order(0, BUY, 90_000, 100) for _ in 'ab']"})
    source += """    def on_order_accepted(self, context, event):
        if event.client_order_id == 1 and context.get_time() > self.send_time + 1_000_000:
            context.cancel_order(1)
"""
    race = run_strategy(tmp_path, source, LATE_REPORTS)["sim_vs_live"]["race"]
    assert 'only sim had received the report "accepted order 2:' in race


def test_fill_on_either_side_of_a_replace_is_received_by_both_paths(tmp_path):
    statements = {"10:00:00": BID, "10:00:00.999": "context.modify_order(1, 100_100, 200)",
                  "10:00:02": "context.cancel_all_orders(0)"}
    race = find_first_pair(tmp_path, "order", statements, LATE_ORDERS, encode_trades("10:00:01"))["race"]
    assert 'only sim had received the report "replaced order 1' in race


REMOTE_BID = "context.submit_order(0, BUY, 90_000, {})".format


def test_report_is_not_called_under_way_before_its_order_was_sent(tmp_path):
    source = format_timed_strategy({"10:00:00": REMOTE_BID(100)}) + """\
    def on_order_accepted(self, context, event):
        if event.client_order_id < 3:
            is_late = context.get_time() % 10**9 > 10**6
            context.submit_order(0, BUY, 90_000, 100 + (is_late and event.client_order_id == 2))
"""
    race = run_strategy(tmp_path, source, LATE_REPORTS)["sim_vs_live"]["first_differing_order"]["race"]
    assert re.search(r'"accepted order 2.*" had arrived in sim, but live sent the order message that caused it only '
                     r"4\.9\dms later", race)


def test_later_arrival_is_attributed_to_a_later_send(tmp_path):
    source = format_timed_strategy({"10:00:00": REMOTE_BID(100)}) + f"""\
    def on_order_accepted(self, context, event):
        if event.client_order_id == 1:
            {BID}
"""
    strategy = run_strategy(tmp_path, source, LATE_REPORTS, encode_trades("10:00:00.002"))
    assert re.fullmatch(r"Order 2 filled .* in sim, and reached the venue (\S+) later in live, which had sent it \1 "
                        r"later\.", strategy["sim_vs_live"]["race"])


def test_fill_is_not_called_missing_if_its_order_fills_minutes_later(tmp_path):
    statements = {"10:00:00": BID, "10:02:00": "context.submit_order(0, BUY, 100_500, 7)"}
    pair = find_first_pair(tmp_path, "fill", statements, LATE_ORDERS, encode_trades("10:00:00.002", "10:05:00"))
    assert [pair[side].get("client_order_id") for side in ("left", "right")] == [1, 2]


def test_pnl_plot_ends_at_the_stated_total(tmp_path):
    """The second fill values the position at a gain, and the market then falls."""
    frames = (encode_deletes("11:00:00", 1, 2) + encode_quote("11:00:00", 3, 11, 11.05)
              + encode_deletes("13:00:00", 3, 4) + encode_quote("13:00:00", 5, 8, 8.05))
    buy = "context.submit_order(0, BUY, 120_000, 100)"
    source = format_timed_strategy({"10:00:00": buy, "12:00:00": buy})
    assert run_strategy(tmp_path, source, "", frames)["live"]["pnl"] < 0
    offsets = evaluate_script(tmp_path / "run", tmp_path, """
        const paths = [...detail.querySelectorAll("svg")[1].querySelectorAll(".series")];
        return paths.map((path) => path.getPointAtLength(path.getTotalLength()).y - path.getPointAtLength(0).y);""")
    assert len(offsets) == 2 and min(offsets) > 0  # The y axis points down, and each series starts at 0.


def test_crash_on_a_fill_after_a_cancel_can_be_debugged_and_leads_the_headline(tmp_path):
    source = format_timed_strategy({"10:00:00": BID, "10:00:00.999": "context.cancel_order(1)", "11:00:00": "1 / 0"})
    source += "    def on_order_filled(self, context, event):\n        raise KeyError(event.client_order_id)\n"
    strategy = run_strategy(tmp_path, source, LATE_ORDERS, encode_trades("10:00:01"), expected_status=3)
    assert strategy["sim_vs_live"]["explanation"].startswith("live halted")
    assert "of live: KeyError" in evaluate_script(tmp_path / "run", tmp_path, "return detail.innerText;")
    halt = strategy["live"]["halt"]
    for report in ("fill-after-cancel", halt["input"]["sequence"]):
        output = run_program("replay", f"{tmp_path / 'run'}:live", "--strategy", "timed", "--until-report", report)
        assert output.stdout.decode().startswith(f'Stopped before event {halt["event_index"]}, "filled order 1')
