"""`diff --orders` compares the fields that only outside clients send."""

from harness import run_program, run_spec
from nasdaq_client import encode_cancel, encode_enter, encode_replace
from served_venue import ASK, PASSIVE_PRICE, ServedVenue


def record_session(directory, **fields):
    with ServedVenue(directory) as venue:
        client = venue.start_session()
        client.send_messages(encode_enter("1", PASSIVE_PRICE, **fields))
        client.read_reports(1)
        venue.interrupt_venue()
    return f"{venue.output_directory}:live"


def test_orders_with_another_firm_or_capacity_differ(tmp_path):
    session = record_session(tmp_path / "first", firm="ACME")
    for name, fields in (("firm", {"firm": "OTHR"}), ("capacity", {"firm": "ACME", "capacity": "P"})):
        result = run_program("diff", session, record_session(tmp_path / name, **fields), "--orders", expected_status=1)
        assert b"firm and capacity are 'ACME' and 'A' against" in result.stdout
        assert result.stdout.count(b"  09:3") == 2, "each order has its arrival time"


def test_order_of_a_strategy_equals_that_of_any_firm(tmp_path):
    session = record_session(tmp_path, firm="ACME")
    (tmp_path / "orders.csv").write_text("time,action,client_order_id,symbol,side,price,quantity,time_in_force\n"
                                         "09:30:01,submit,1,CALM,buy,50,100,system_hours\n")
    run = run_spec(tmp_path, "tape.itch", '[[strategy]]\nname = "TRADER"\ntype = "scripted"\n'
                   'parameters.orders_file = "orders.csv"\n', name="backtest", command="backtest")
    run_program("diff", session, f"{run}:sim", "--orders")


def test_amendments_of_an_ignored_replace_do_not_depend_on_timing(tmp_path):
    def record_amendments(name, is_pipelined, last_side):
        with ServedVenue(tmp_path / name) as venue:
            client = venue.start_session()
            # A fills at once, so its Replace is ignored. The answer to W proves that the Replace has been matched.
            first = [encode_enter("A", ASK), encode_replace("A", "B", ASK, 200), encode_enter("W", PASSIVE_PRICE)]
            second = [encode_replace("B", "C", ASK, 300), encode_cancel("B"), encode_enter("D", ASK),
                      encode_enter("E", 2 * ASK, side=last_side)]
            for messages, report_count in [(first + second, 6)] if is_pipelined else [(first, 3), (second, 3)]:
                client.send_messages(*messages)
                client.read_reports(report_count)
            venue.interrupt_venue()
        return f"{venue.output_directory}:live"

    pipelined, delayed = record_amendments("pipelined", True, "S"), record_amendments("delayed", False, "S")
    run_program("diff", pipelined, delayed, "--orders")
    run_program("diff", delayed, pipelined, "--orders")
    result = run_program("diff", pipelined, record_amendments("short", False, "T"), "--orders", expected_status=1)
    assert b"differ after 4 equal ones. Their sides are 'S' against 'T'." in result.stdout
