"""Three ways to trade, each correct or with one mishandled race. ranking.py runs them."""

from lomond import IMMEDIATE_OR_CANCEL, MarketEvent, OrderEvent, Parameters, Side, Strategy, StrategyContext

MILLISECOND = 10**6


class RacingStrategy(Strategy):
    def __init__(self, parameters: Parameters) -> None:
        self.style = parameters.get_string("style", "waiting")
        self.defect = parameters.get_string("defect", "")
        self.quantity = parameters.get_integer("quantity", 100)
        self.max_position = self.quantity * parameters.get_integer("max_lots", 5)
        self.has_checks = parameters.get_boolean("has_checks", False)
        self.position = 0
        self.quotes: dict[Side, tuple[int, int, int]] = {}  # The order's identifier, price and send time.
        self.canceled_ids: set[int] = set()
        self.hedge_id = self.hedge_time = 0

    def on_book_update(self, context: StrategyContext, event: MarketEvent) -> None:
        if self.has_checks:
            context.check_position(0, self.position)
        if 0 < event.bid_price < event.ask_price:
            self.update_quote(context, Side.BUY, event.bid_price)
            self.update_quote(context, Side.SELL, event.ask_price)
            if self.style == "hedging":
                self.hedge_position(context, event)

    def update_quote(self, context: StrategyContext, side: Side, price: int) -> None:
        if side in self.quotes:
            order_id, order_price, send_time = self.quotes[side]
            order = context.get_order(order_id)
            is_unanswered = order is not None and order.is_pending and context.get_time() > send_time + 20 * MILLISECOND
            if not (self.defect == "resends_order" and is_unanswered):
                if order_price == price or order_id in self.canceled_ids:
                    return
                context.cancel_order(order_id)
                self.canceled_ids.add(order_id)
                if self.style != "eager":
                    return
            del self.quotes[side]
        if (self.position if side == Side.BUY else -self.position) + self.quantity <= self.max_position:
            self.quotes[side] = context.submit_order(0, side, price, self.quantity), price, context.get_time()

    def hedge_position(self, context: StrategyContext, event: MarketEvent) -> None:
        is_overdue = self.defect == "repeats_hedge" and context.get_time() > self.hedge_time + 10 * MILLISECOND
        if self.position != 0 and (is_overdue or context.get_order(self.hedge_id) is None):
            side, price = (Side.SELL, event.bid_price) if self.position > 0 else (Side.BUY, event.ask_price)
            quantity = min(abs(self.position), self.max_position)
            self.hedge_id = context.submit_order(0, side, price, quantity, IMMEDIATE_OR_CANCEL)
            self.hedge_time = context.get_time()

    def on_order_filled(self, context: StrategyContext, event: OrderEvent) -> None:
        has_crossed_cancel = event.client_order_id in self.canceled_ids
        if not (self.defect == "ignores_fill" and has_crossed_cancel):
            self.position += event.quantity if event.side == Side.BUY else -event.quantity
        if not (self.defect == "awaits_cancel" and has_crossed_cancel):
            self.release_quote(event)

    def on_order_canceled(self, context: StrategyContext, event: OrderEvent) -> None:
        self.release_quote(event)

    def release_quote(self, event: OrderEvent) -> None:
        if event.leaves_quantity == 0:
            self.canceled_ids.discard(event.client_order_id)
            if self.quotes.get(event.side, (0,))[0] == event.client_order_id:
                del self.quotes[event.side]
