"""Every figure, event and race that the summary states follows from the exports."""

import copy
import functools
import re

import pytest
from harness import generate_tape, read_summary, run_spec
from report_checks import check_report
from statement_checks import StatementChecker, create_checkers, list_false_statements

# Sends every kind of order message from every kind of callback.
STRATEGY = """import lomond
class Varied(lomond.Strategy):
    def on_start(self, context):
        context.set_timer(34_200_000_000_000, 50_000_000)
    def send_message(self, context, _):
        instrument_id, choice, side = (context.draw_random() % count for count in (2, 8, 2))
        level = (context.get_best_bid if side == (choice == 0) else context.get_best_ask)(instrument_id)
        orders = context.get_open_orders(instrument_id)
        if not level.price:
            return
        if not orders or (choice < 3 and len(orders) < 4):
            quantity = (100, 100, 200, 2000)[context.draw_random() % 4]
            context.submit_order(instrument_id, (lomond.Side.BUY, lomond.Side.SELL)[side], level.price, quantity)
        elif choice == 3:
            context.modify_order(orders[0].client_order_id, level.price, 300)
        elif choice == 4:
            context.reduce_order(orders[0].client_order_id, 50)
        else:
            context.cancel_order(orders[0].client_order_id)
    on_trade = on_timer = on_order_filled = send_message
"""
SPEC = """venue.max_order_quantity = 1000
limits = { max_peak_position = 300, max_peak_open_orders = 4, max_rejects = 10, max_peak_position_difference = 100 }
[environment.live]
order_delay = { min = "25us", max = "1ms" }
report_delay = { min = "25us", max = "29ms" }
[[strategy]]
name = "plain"
python = "varied.py"
symbols = ["S0001", "S0003"]
seeds = [1, 2, 3, 4, 5, 6, 7, 8]
[[strategy]]
name = "offset"
python = "varied.py"
symbols = ["S0001", "S0002"]
seeds = [1, 2, 3, 4]
starting_positions = { S0001 = 250, S0002 = -100 }
environment.live = { feed_delay = { min = "5us", max = "2ms" }, timer_delay = "1ms", order_delay = "8ms" }
"""
MACHINES = 'feed = "unicast"\n[[machine]]\nname = "machine[1-4]"\naddress = "192.0.2.[1-4]"\n'


@pytest.fixture(scope="module")
def local_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("statements")
    (directory / "varied.py").write_text(STRATEGY)
    return run_spec(directory, generate_tape(directory / "day.itch", 8_000, 5), SPEC, expected_status=1)


@pytest.fixture(scope="module")
def checkers(local_run):
    return list(create_checkers(local_run))


def test_no_statement_is_false(checkers):
    assert list_false_statements(checkers) == []


def test_page_of_a_run_on_several_machines_is_true(network, local_run):
    network.start_machines(4, MACHINES)
    directory = local_run.parent
    run = run_spec(directory, directory / "day.itch", SPEC.replace("[1, 2, 3, 4]", "[4, 5]"), "--strategy", "offset",
                   "--cluster", network.cluster_file, "--previous", local_run, name="remote", expected_status=1)
    assert [strategy["change"] for strategy in read_summary(run)["strategies"]] == ["unchanged", "new"]
    assert {"Debug live", "Debug sim", "Debug race"} <= check_report(run)


def falsify_members(value, key):
    """Increments each number in the members named `key`, and gives each duration in their sentences another digit."""
    for name, member in value.items() if isinstance(value, dict) else enumerate(value):
        if isinstance(member, (dict, list)):
            falsify_members(member, key)
        elif name == key:
            value[name] = re.sub(r" ([\d.]+[num]s)", r" 9\1", member) if isinstance(member, str) else member + 1


@pytest.mark.parametrize("key, expected_rules", [
    ("fills", {"total fills"}), ("peak_position_difference", {"position difference"}), ("sequence", {"first breach"}),
    ("quantity", {"quoted event", "first order", "first fill"}),
    ("race", {"order race", "fill race", "race before a breach"})])
def test_checker_finds_a_planted_false_statement(checkers, key, expected_rules):
    falsified = [StatementChecker(copy.deepcopy(checker.summary), checker.sessions) for checker in checkers]
    falsify_members([checker.summary for checker in falsified], key)
    assert expected_rules <= {rule for _, rule in list_false_statements(falsified)}


@pytest.mark.parametrize("keys, expected_rule", [
    (["deviation"], "has deviation"), (["sim_vs_live", "position_difference"], "has position_difference"),
    (["sim_vs_live", "race"], "has race"), (["sim_vs_live", "first_differing_order", "race"], "has order race"),
    (["sim_vs_live", "first_differing_fill"], "has first fill")])
def test_checker_finds_a_missing_member(checkers, keys, expected_rule):
    falsified = [StatementChecker(copy.deepcopy(checker.summary), checker.sessions) for checker in checkers]
    for checker in falsified:
        functools.reduce(lambda value, key: value.get(key, {}), keys[:-1], checker.summary).pop(keys[-1], None)
    assert expected_rule in {rule for checker in falsified for rule, is_true in checker.check_required_members()
                             if not is_true}
