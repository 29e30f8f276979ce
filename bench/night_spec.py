"""The reference night's run spec. docs/performance.md describes the workload."""

import json
import random
from collections.abc import Callable
from dataclasses import dataclass, field

FULL_MESSAGE_COUNT = 800_000_000
FULL_MARKET_SECONDS = 23_400
MARKET_OPEN_SECONDS = 34_200
INSTRUMENT_COUNT = 2_000
# The generator lists its last symbols during the day.
OPENING_INSTRUMENT_COUNT = 1_990
OPENING_SYMBOLS = [f"S{rank:04}" for rank in range(1, OPENING_INSTRUMENT_COUNT + 1)]
NEWS_EPISODE_COUNT = 8
NEWS_SHARES = (0.2, 0.5)
# The default of a `clock_reader`, which is deterministic if it submits fewer orders.
FIRST_DEFECTIVE_ORDER = 5

ENVIRONMENT = """
[environment]
order_delay = { min = "25us", max = "1ms" }
report_delay = { min = "25us", max = "29ms" }
feed_delay = "20us"
feed_loss = 0.001
recovery_delay = { min = "200us", max = "2ms" }
"""
FIXED_SIM_ENVIRONMENT = 'environment.sim = { order_delay = "250us", report_delay = "4ms", feed_loss = 0 }'

Parameters = dict[str, int | str | bool]


@dataclass(frozen=True)
class Family:
    name: str
    strategy_type: str
    strategy_count: int
    symbol_counts: tuple[int, int]
    parameters: Parameters


FAMILIES = [
    Family("quoter", "market_maker", 60, (1, 8), {"requote_interval": "10ms", "improvement_ticks": 0}),
    Family("canceller", "market_maker", 59, (1, 8),
           {"requote_interval": "100ms", "improvement_ticks": 0, "use_replace": False, "use_one_shot_timers": True}),
    Family("momentum", "momentum", 70, (1, 22), {"timer_period": "500ms", "max_entries_per_period": 1}),
    Family("pairs", "pairs", 50, (2, 8), {"threshold_bps": 12}),
    Family("twap", "twap", 40, (1, 10), {"timer_period": "2s"}),
    Family("basket", "basket", 12, (140, 180), {"timer_period": "60s", "order_lifetime": "50ms"}),
    Family("index", "basket", 2, (500, 500), {"timer_period": "60s", "order_lifetime": "200ms", "levels": 6}),
    Family("defective", "clock_reader", 6, (1, 2), {"requote_interval": "2s"}),
]
# The shape `baskets` sends as many order messages in a sixth of the dependent steps.
BASKET_SHAPE_PARAMETERS: dict[str, Parameters] = {
    "quoter": {"requote_interval": "4s"}, "canceller": {"requote_interval": "3s"}, "momentum": {"timer_period": "10s"},
    "twap": {"timer_period": "10s"}, "basket": {"timer_period": "4s"}}
BUSIEST_PARAMETERS: Parameters = {"timer_period": "85ms", "requote_interval": "85ms", "refresh_quotes": True,
                                  "use_replace": False}


@dataclass
class Strategy:
    name: str
    strategy_type: str
    symbols: list[str] | str
    parameters: Parameters
    is_reconciled: bool = False
    settings: list[str] = field(default_factory=list)

    def format_entry(self) -> str:
        parameters = ", ".join(f"{name} = {json.dumps(value)}" for name, value in self.parameters.items())
        key = "python" if self.strategy_type.endswith(".py") else "type"
        return "\n".join(["\n[[strategy]]", f'name = "{self.name}"', f'{key} = "{self.strategy_type}"',
                          f"symbols = {json.dumps(self.symbols)}", f"parameters = {{ {parameters} }}", *self.settings,
                          *[FIXED_SIM_ENVIRONMENT] * self.is_reconciled])

    def get_expected_verdicts(self, count_orders: Callable[[str], int]) -> tuple[str, str]:
        """count_orders(path) returns the orders that it submitted, or any count from FIRST_DEFECTIVE_ORDER on."""
        if self.strategy_type == "clock_reader" and count_orders("live") >= FIRST_DEFECTIVE_ORDER:
            return "strategy", "strategy"
        if self.strategy_type == "clock_reader" and count_orders("sim") >= FIRST_DEFECTIVE_ORDER:
            return "strategy", "identical"
        return "environment" if self.is_reconciled else "identical", "identical"


def format_burst_time(scale: float, market_fraction: float) -> str:
    """Returns a time in the middle of the generator's burst at that fraction of market hours."""
    seconds = MARKET_OPEN_SECONDS + market_fraction * min(FULL_MARKET_SECONDS * scale, FULL_MARKET_SECONDS) + scale / 2
    return f'"{int(seconds // 3600):02}:{int(seconds // 60 % 60):02}:{seconds % 60:012.9f}"'


def draw_symbols(generator: random.Random, count: int) -> list[str]:
    """Draws distinct ranks log-uniformly, which concentrates strategies on the busy instruments."""
    ranks: dict[int, None] = {}
    while len(ranks) < count:
        ranks[int(OPENING_INSTRUMENT_COUNT ** generator.random())] = None
    return [f"S{rank:04}" for rank in ranks]


def draw_strategies(seed: int, scale: float, strategy_count: int, is_basket_shape: bool = False) -> list[Strategy]:
    generator = random.Random(seed)
    families = [family for family in FAMILIES for _ in range(family.strategy_count)]
    generator.shuffle(families)
    strategies = [Strategy("busiest", "market_maker", ["S0001"], BUSIEST_PARAMETERS, not is_basket_shape)]
    for index in range(1, strategy_count):
        family = families[index % len(families)]
        symbols = draw_symbols(generator, generator.randint(*family.symbol_counts))
        parameters = family.parameters | (BASKET_SHAPE_PARAMETERS.get(family.name, {}) if is_basket_shape else {})
        strategy = Strategy(f"{family.name}-{index}", family.strategy_type, symbols, parameters,
                            not is_basket_shape or index % 3 == 1)
        if index % 30 == 29:
            strategy.settings.append(f"start_time = {format_burst_time(scale, 0.25)}")
        strategies.append(strategy)
    return strategies


def draw_news(seed: int) -> dict[str, float]:
    """Returns the busiest symbol of each part of the news night's day, with its share of the messages."""
    generator = random.Random(f"news {seed}")
    return {symbol: round(generator.uniform(*NEWS_SHARES), 3)
            for symbol in generator.sample(OPENING_SYMBOLS, NEWS_EPISODE_COUNT)}


def subscribe_to_news(seed: int, strategies: list[Strategy]) -> None:
    """Gives a third of `strategies` two symbols with news and 30 drawn uniformly."""
    generator = random.Random(f"subscriptions {seed}")
    for strategy in strategies[1::3]:
        strategy.symbols = list(dict.fromkeys([*strategy.symbols, *generator.sample(list(draw_news(seed)), 2),
                                               *generator.sample(OPENING_SYMBOLS, 30)]))


def equalize_steps(strategies: list[Strategy]) -> None:
    """Every session then waits for commits until the end of the run, and none saturates its machine."""
    for strategy in strategies:
        strategy.strategy_type, strategy.parameters = "market_maker", BUSIEST_PARAMETERS
        strategy.symbols, strategy.settings = list(strategy.symbols[:1]), []


def remove_orders(strategies: list[Strategy]) -> None:
    """Keeps each strategy's subscriptions, start time and environments."""
    for strategy in strategies:
        strategy.strategy_type, strategy.parameters = "observer", {}


def format_kills(scale: float) -> str:
    return "".join(f'\n[[faults.event]]\naction = "kill"\nnode = "{node}"\n'
                   f'time = {format_burst_time(scale, fraction)}\n'
                   for node, fraction in (("engine", 0.25), ("journal", 0.5), ("host-0", 0.75)))
