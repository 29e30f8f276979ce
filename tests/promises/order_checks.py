"""P3 and P5 for the rows of one session. Each check yields descriptions of violations."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator

from promises.itch_tape import ADD, AUCTION_TRADE, EXECUTION, HIDDEN_TRADE, PRICED_EXECUTION, REPLACE, Tape
from promises.recording import (ACCEPTED, CANCELED, FILLED, REJECTED, REPLACED, SYSTEM, CancelTimer, Modify, Report,
                                Row, SetTimer, Stop, Submit, Timer)
from promises.scenario import SECOND, Strategy

DEAD_ORDER_CODE = ord("D")
ADDED_LIQUIDITY_CODE = ord("A")
CROSS_CODES = b"OCH"
DAY = 99_998
THROTTLE_CODE = ord("t")
CLOSED_CODE = ord("C")  # While the market is closed, this reject reason takes precedence.


def check_order_states(rows: list[Row]) -> Iterator[str]:
    """Each order is acknowledged once, never trades more than it asked for, and reaches one final state."""
    open_quantities: dict[int, int | None] = {}  # None until the acknowledgement.
    fill_limits: dict[int, int] = {}
    filled_quantities: Counter[int] = Counter()
    for row in rows:
        if isinstance(row, Submit):
            open_quantities[row.order_id] = None
        if isinstance(row, (Submit, Modify)):
            fill_limits[row.order_id] = max(row.quantity, fill_limits.get(row.order_id, 0))
        if not isinstance(row, Report) or row.report_type == SYSTEM:
            continue
        if row.order_id not in open_quantities:
            yield f"P3: {row} is for an order that is final or was never sent"
            continue
        open_quantity = open_quantities.pop(row.order_id)
        if (open_quantity is None) != (row.report_type in (ACCEPTED, REJECTED)):
            yield f"P3: {row} repeats or precedes the order's acknowledgement"
        if row.report_type in (FILLED, CANCELED):
            open_quantity = (open_quantity or 0) - row.quantity
        else:
            open_quantity = 0 if row.report_type == REJECTED or row.code == DEAD_ORDER_CODE else row.quantity
        filled_quantities[row.order_id] += row.quantity if row.report_type == FILLED else 0
        if open_quantity != row.leaves_quantity:
            yield f"P3: {row} has expected leaves_quantity={open_quantity}"
        if filled_quantities[row.order_id] + open_quantity > fill_limits[row.order_id]:
            yield f"P3: {row} exceeds the order's quantity={fill_limits[row.order_id]}"
        if open_quantity > 0:
            open_quantities[row.order_id] = open_quantity
    if open_quantities:
        yield f"P3: orders {sorted(open_quantities)} have no final state"


def check_fills(rows: list[Row], tape: Tape) -> Iterator[str]:
    """Passive fills take no more shares than the tape's messages of that time have, and cash equals the fills."""
    orders = {row.order_id: row for row in rows if isinstance(row, Submit)}
    fills = [row for row in rows if isinstance(row, Report) and row.report_type == FILLED]
    passive_quantities: dict[tuple[int, int], int] = defaultdict(int)
    for fill in fills:
        if fill.code == ADDED_LIQUIDITY_CODE:
            passive_quantities[fill.exchange_time, orders[fill.order_id].symbol] += fill.quantity
    for (time, symbol), quantity in passive_quantities.items():
        tape_quantity = sum(event.quantity for event in tape.find_events(time) if event.symbol == symbol
                            and event.event_type in (ADD, REPLACE, EXECUTION, PRICED_EXECUTION, HIDDEN_TRADE))
        if quantity > tape_quantity:
            yield f"P3: passive fills at time={time} have {quantity} shares, and the tape has {tape_quantity}"
    cash = sum(fill.price * fill.quantity * (1 if orders[fill.order_id].is_sell else -1) for fill in fills)
    if isinstance(rows[-1], Stop) and rows[-1].cash != cash:
        yield f"P3: {rows[-1]} has expected cash={cash}"


def check_market_hours(rows: list[Row], tape: Tape) -> Iterator[str]:
    """A fill in a cross has the time and price of one. A day order has other fills only in market hours."""
    orders = {row.order_id: row for row in rows if isinstance(row, Submit)}
    cross_quantities: Counter[tuple[int, int, int]] = Counter()
    for row in rows:
        if not isinstance(row, Report) or row.report_type != FILLED:
            continue
        order = orders[row.order_id]
        if row.code in CROSS_CODES:
            cross_quantities[row.exchange_time, order.symbol, row.price] += row.quantity
        elif order.time_in_force == DAY and not tape.market_open_time <= row.exchange_time <= tape.market_close_time:
            yield f"P3: {row} fills a day order outside market hours"
    for (time, symbol, price), quantity in cross_quantities.items():
        tape_quantity = sum(event.quantity for event in tape.find_events(time)
                            if (event.event_type, event.symbol, event.price) == (AUCTION_TRADE, symbol, price))
        if quantity > tape_quantity:
            yield f"P3: cross fills at time={time} have {quantity} shares, and the cross has {tape_quantity}"


def check_cross_queues(rows: list[Row], tape: Tape) -> Iterator[str]:
    """An order at the price of a cross gets no shares that the displayed orders ahead of it received."""
    orders = {row.order_id: row for row in rows if isinstance(row, Submit)}
    acknowledgements: dict[int, Report] = {}
    for row in rows:
        if isinstance(row, Report) and row.report_type in (ACCEPTED, REPLACED):
            acknowledgements[row.order_id] = row
        if not isinstance(row, Report) or row.report_type != FILLED or row.code not in CROSS_CODES:
            continue
        order, acknowledgement = orders[row.order_id], acknowledgements.get(row.order_id)
        if acknowledgement is None or acknowledgement.price != row.price:
            continue
        quantity_ahead = sum(
            execution.quantity for execution in tape.cross_executions[row.exchange_time, order.symbol]
            if execution.is_sell == order.is_sell
            and (execution.order_price != row.price or execution.order_time <= acknowledgement.exchange_time))
        cross_quantity = sum(event.quantity for event in tape.find_events(row.exchange_time)
                             if (event.event_type, event.symbol) == (AUCTION_TRADE, order.symbol))
        if quantity_ahead and row.quantity > cross_quantity - quantity_ahead:
            yield f"P3: {row} skips {quantity_ahead} shares in a cross of {cross_quantity}"


def check_timers(rows: list[Row]) -> Iterator[str]:
    """No timer fires early, after its cancellation, or twice for one deadline."""
    timers: dict[int, SetTimer] = {}
    for row in rows:
        if isinstance(row, SetTimer):
            timers[row.timer_id] = row
        elif isinstance(row, CancelTimer):
            timers.pop(row.timer_id, None)
        elif isinstance(row, Timer):
            timer = timers.pop(row.timer_id, None)
            if timer is None or row.time < timer.deadline:
                yield f"P2: {row} is a duplicate, early or cancelled"
            elif timer.period:
                timers[row.timer_id] = timer._replace(deadline=timer.deadline + timer.period)


def check_answer_order(rows: list[Row]) -> Iterator[str]:
    """Submissions are answered in the order in which they were sent, and no time goes backwards."""
    unanswered_orders: deque[Submit] = deque()
    delivery_time = exchange_time = 0
    for row in rows:
        if row.time < delivery_time:
            yield f"P5: {row} follows delivery time={delivery_time}"
        delivery_time = row.time
        if isinstance(row, Submit):
            unanswered_orders.append(row)
        elif isinstance(row, Report):
            if not exchange_time <= row.exchange_time < row.time:
                yield f"P5: {row} precedes its cause or the report with exchange_time={exchange_time}"
            exchange_time = row.exchange_time
            if row.report_type in (ACCEPTED, REJECTED) and unanswered_orders:
                order = unanswered_orders.popleft()
                if order.order_id != row.order_id or order.time >= row.exchange_time:
                    yield f"P5: {row} does not answer the oldest submission, {order}"
    if unanswered_orders:
        yield f"P5: {unanswered_orders[0]} was neither accepted nor rejected"


def check_throttle(rows: list[Row], strategy: Strategy, tape: Tape) -> Iterator[str]:
    """Compares each answer with a token bucket. Requires a session without replaces, which may go unanswered."""
    credit = capacity = strategy.throttle_burst * SECOND  # A token is SECOND units.
    arrival_time = 0
    for row in rows:
        if isinstance(row, Report) and row.report_type in (ACCEPTED, REJECTED):
            credit = min(capacity, credit + (row.exchange_time - arrival_time) * strategy.throttle_rate)
            arrival_time = row.exchange_time
            is_throttled = (row.report_type, row.code) == (REJECTED, THROTTLE_CODE)
            if (row.report_type, row.code) == (REJECTED, CLOSED_CODE):
                if tape.system_open_time <= arrival_time < tape.market_close_time:
                    yield f"P5: {row} has reason C before market_close_time={tape.market_close_time}"
            elif is_throttled != (credit < SECOND):
                yield f"P5: {row} arrived when the bucket held {credit / SECOND} tokens"
            credit -= SECOND if credit >= SECOND else 0
