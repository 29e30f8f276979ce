"""Joins the best bid and offer of each instrument, within a position limit."""

from collections import Counter

from lomond import SECOND, MarketEvent, OrderEvent, Parameters, ReportType, Side, Strategy, StrategyContext


class Quoter(Strategy):
    def __init__(self, parameters: Parameters) -> None:
        self.quantity = parameters.get_integer("quantity", 100)
        self.max_position = parameters.get_integer("max_position", 500)
        self.positions: Counter[int] = Counter()
        self.retry_time = 0

    def on_book_update(self, context: StrategyContext, event: MarketEvent) -> None:
        if 0 < event.bid_price < event.ask_price and context.get_time() >= self.retry_time:
            self.update_quote(context, event.instrument_id, Side.BUY, event.bid_price)
            self.update_quote(context, event.instrument_id, Side.SELL, event.ask_price)

    def on_order_filled(self, context: StrategyContext, event: OrderEvent) -> None:
        self.positions[event.instrument_id] += event.quantity if event.side == Side.BUY else -event.quantity
        context.record_signal("position", self.positions[event.instrument_id])

    def on_order_event(self, context: StrategyContext, event: OrderEvent) -> None:
        # A fill can arrive after its order's cancel was sent. These checks fail the run if such a race is mishandled.
        if event.type == ReportType.FILLED:
            position = self.positions[event.instrument_id]
            context.check_position(event.instrument_id, position)
            context.check_invariant(abs(position) <= self.max_position, "position within max_position")

    def on_order_rejected(self, context: StrategyContext, event: OrderEvent) -> None:
        self.retry_time = context.get_time() + SECOND

    def update_quote(self, context: StrategyContext, instrument_id: int, side: Side, price: int) -> None:
        for order in context.get_open_orders(instrument_id):
            if order.side == side:
                if order.price != price:
                    context.cancel_order(order.client_order_id)
                return
        position = self.positions[instrument_id]
        if (position if side == Side.BUY else -position) + self.quantity <= self.max_position:
            context.submit_order(instrument_id, side, price, self.quantity)
