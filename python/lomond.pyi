"""The strategy API. lomond/strategy.h documents the same names.

Times are nanoseconds since midnight, durations are nanoseconds, and prices and money are units of $0.0001.
"""

import enum
from typing import Final

MICROSECOND: Final[int]
MILLISECOND: Final[int]
SECOND: Final[int]
CENT: Final[int]
DOLLAR: Final[int]
NO_INSTRUMENT: Final[int]
IMMEDIATE_OR_CANCEL: Final[int]
DAY: Final[int]
SYSTEM_HOURS: Final[int]
ON_OPEN: Final[int]
ON_CLOSE: Final[int]
MARKET_PRICE: Final[int]

class Side(enum.Enum):
    BUY = 0
    SELL = 1

class MarketEventType(enum.Enum):
    ADD = 0
    CANCEL = 1
    REPLACE = 2
    EXECUTION = 3
    PRICED_EXECUTION = 4
    AUCTION_EXECUTION = 5
    HIDDEN_TRADE = 6
    AUCTION_TRADE = 7
    LISTING = 8
    TRADING_ACTION = 9
    SYSTEM_EVENT = 10
    OTHER = 11
    IMBALANCE = 12
    SHORT_SALE_RESTRICTION = 13
    AUCTION_COLLAR = 14
    CIRCUIT_BREAKER_LEVELS = 15
    CIRCUIT_BREAKER = 16

class ReportType(enum.Enum):
    ACCEPTED = 0
    REJECTED = 1
    REPLACED = 2
    FILLED = 3
    CANCELED = 4
    SYSTEM = 5

class Imbalance:
    cross_type: str
    direction: str
    imbalance_quantity: int
    paired_quantity: int
    reference_price: int
    near_price: int
    far_price: int
    price_variation: str

class AuctionCollar:
    reference_price: int
    upper_price: int
    lower_price: int
    extension_count: int

class MarketEvent:
    """One tape message with the state of the book after it. A price is 0 if its side is empty."""

    type: MarketEventType
    instrument_id: int
    side: Side
    price: int
    quantity: int
    bid_price: int
    ask_price: int
    bid_quantity: int
    ask_quantity: int
    order_price: int
    removed_quantity: int
    level_quantity: int
    key: int
    order_key: int
    order_reference: int
    def get_exchange_timestamp(self) -> int: ...
    def get_symbol(self) -> str: ...
    def get_code(self) -> str: ...
    def get_action(self) -> str: ...
    def get_imbalance(self) -> Imbalance: ...
    def get_auction_collar(self) -> AuctionCollar: ...
    def get_circuit_breaker_levels(self) -> list[int]: ...

class OrderEvent:
    """An execution report. An order is final when leaves_quantity is 0."""

    type: ReportType
    client_order_id: int
    instrument_id: int
    side: Side
    price: int
    quantity: int
    leaves_quantity: int
    code: str
    exchange_timestamp: int

class Order:
    """A copy of an open order's state."""

    client_order_id: int
    instrument_id: int
    side: Side
    price: int
    quantity: int
    filled_quantity: int
    leaves_quantity: int
    is_pending: bool
    is_cancel_pending: bool

class PriceLevel:
    price: int
    quantity: int

class Parameters:
    """The spec's `parameters`. They can be read only in Strategy.__init__."""

    def get_integer(self, name: str, default_value: int) -> int: ...
    def get_number(self, name: str, default_value: float) -> float: ...
    def get_boolean(self, name: str, default_value: bool) -> bool: ...
    def get_string(self, name: str, default_value: str) -> str: ...
    def get_duration(self, name: str, default_value: int) -> int: ...
    def get_file_content(self, name: str) -> bytes: ...

class StrategyContext:
    """Commands never block: their answers arrive as later events."""

    def get_time(self) -> int: ...
    def get_instrument_id(self, symbol: str) -> int: ...
    def get_instrument_count(self) -> int: ...
    def get_symbol(self, instrument_id: int) -> str: ...
    def subscribe_book(self, instrument_id: int, is_enabled: bool = True) -> None: ...
    def subscribe_trades(self, instrument_id: int, is_enabled: bool = True) -> None: ...
    def subscribe_depth(self) -> None: ...
    def get_best_bid(self, instrument_id: int) -> PriceLevel: ...
    def get_best_ask(self, instrument_id: int) -> PriceLevel: ...
    def get_book(self, instrument_id: int, side: Side, level_count: int) -> list[PriceLevel]: ...
    def get_quantity_ahead(self, client_order_id: int) -> int: ...
    def submit_order(
        self,
        instrument_id: int,
        side: Side,
        price: int,
        quantity: int,
        time_in_force: int = DAY,
        post_only: bool = False,
        client_order_id: int = 0,
    ) -> int: ...
    def modify_order(self, client_order_id: int, price: int, quantity: int) -> bool: ...
    def reduce_order(self, client_order_id: int, quantity: int) -> bool: ...
    def cancel_order(self, client_order_id: int) -> bool: ...
    def cancel_all_orders(self, instrument_id: int = NO_INSTRUMENT) -> None: ...
    def get_order(self, client_order_id: int) -> Order | None: ...
    def get_open_orders(self, instrument_id: int = NO_INSTRUMENT) -> list[Order]: ...
    def get_position(self, instrument_id: int) -> int: ...
    def get_cash(self) -> int: ...
    def get_profit(self) -> int: ...
    def set_timer(self, deadline: int, period: int = 0) -> int: ...
    def cancel_timer(self, timer_id: int) -> None: ...
    def draw_random(self) -> int: ...
    def record_signal(self, name: str, value: float) -> None: ...
    def check_position(self, instrument_id: int, quantity: int) -> None: ...
    def check_invariant(self, condition: object, name: str) -> None: ...
    def write_log(self, message: str) -> None: ...

class Strategy:
    def __init__(self, parameters: Parameters) -> None: ...
    def on_start(self, context: StrategyContext) -> None: ...
    def on_stop(self, context: StrategyContext) -> None: ...
    def on_book_update(self, context: StrategyContext, event: MarketEvent) -> None: ...
    def on_trade(self, context: StrategyContext, event: MarketEvent) -> None: ...
    def on_market_status(self, context: StrategyContext, event: MarketEvent) -> None: ...
    def on_order_accepted(self, context: StrategyContext, event: OrderEvent) -> None: ...
    def on_order_rejected(self, context: StrategyContext, event: OrderEvent) -> None: ...
    def on_order_updated(self, context: StrategyContext, event: OrderEvent) -> None: ...
    def on_order_filled(self, context: StrategyContext, event: OrderEvent) -> None: ...
    def on_order_canceled(self, context: StrategyContext, event: OrderEvent) -> None: ...
    def on_order_expired(self, context: StrategyContext, event: OrderEvent) -> None: ...
    def on_order_event(self, context: StrategyContext, event: OrderEvent) -> None: ...
    def on_timer(self, context: StrategyContext, timer_id: int) -> None: ...
    def on_save(self) -> bytes | None: ...
    def on_load(self, state: bytes) -> None: ...
