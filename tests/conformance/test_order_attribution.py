"""`diff --orders` compares the fields that only outside clients send."""

from harness import run_program, run_spec
from nasdaq_client import encode_enter
from served_venue import PASSIVE_PRICE, ServedVenue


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


def test_order_of_a_strategy_equals_that_of_any_firm(tmp_path):
    session = record_session(tmp_path, firm="ACME")
    (tmp_path / "orders.csv").write_text("time,action,client_order_id,symbol,side,price,quantity,time_in_force\n"
                                         "09:30:01,submit,1,CALM,buy,50,100,system_hours\n")
    run = run_spec(tmp_path, "tape.itch", '[[strategy]]\nname = "TRADER"\ntype = "scripted"\n'
                   'parameters.orders_file = "orders.csv"\n', name="backtest", command="backtest")
    run_program("diff", session, f"{run}:sim", "--orders")
