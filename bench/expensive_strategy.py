"""A strategy that recomputes a moving variance in Python on every book update, for `night.py --shape expensive`."""

from collections import deque

from lomond import MarketEvent, Parameters, Strategy, StrategyContext


class VarianceObserver(Strategy):
    def __init__(self, parameters: Parameters) -> None:
        self.prices: deque[int] = deque(maxlen=parameters.get_integer("window_size", 1000))
        self.max_variance = 0.0

    def on_book_update(self, context: StrategyContext, event: MarketEvent) -> None:
        self.prices.append(event.price)
        mean = sum(self.prices) / len(self.prices)
        variance = sum((price - mean) ** 2 for price in self.prices) / len(self.prices)
        self.max_variance = max(self.max_variance, variance)

    def on_stop(self, context: StrategyContext) -> None:
        context.record_signal("max_variance", self.max_variance)
