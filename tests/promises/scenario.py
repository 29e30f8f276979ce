"""The workload and the run spec of the promise check."""

import json
import random
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path

SECOND = 10**9
MARKET_OPEN = 34_200 * SECOND
MARKET_SECONDS = 10
Settings = dict[str, object]
PACKET_FAULTS: Settings = {"packet_loss": 0.05, "packet_burst_loss": 0.002, "packet_duplication": 0.02,
                           "packet_reordering": 0.02}
# Small slices put many checkpoints and window moves into a short run. The gate blocks inside a callback.
DEFAULT_CLUSTER: Settings = {"engines": 2, "gateways": 1, "hosts": 1, "journal_groups": 1, "slice_messages": 400,
                             "window_slices": 3, "checkpoint_slices": 4, "callback_timeout": "20min"}
ENVIRONMENT = """[environment]
order_delay = { min = "25us", max = "1ms" }
report_delay = { min = "25us", max = "29ms" }
feed_loss = 0.001
recovery_delay = { min = "200us", max = "2ms" }
timer_delay = { min = "1us", max = "100us" }
"""


@dataclass(frozen=True)
class Strategy:
    name: str
    symbols: list[str]  # Empty for all.
    parameters: Settings
    start_time: int = 0
    has_own_sim_environment: bool = False
    throttle_rate: int = 50_000
    throttle_burst: int = 10_000


STRATEGIES = [
    Strategy("all_symbols", [], {"updates_per_action": 80}),
    Strategy("no_checkpoints", ["S0001"], {"has_checkpoints": False, "updates_per_action": 25}),
    Strategy("late_joiner", ["S0002", "S0007"], {"diverging_update": 1000},
             start_time=MARKET_OPEN + MARKET_SECONDS * SECOND // 4 + 10_000),
    Strategy("throttled", ["S0003", "S0004"], {"burst_size": 8, "use_replace": False}, has_own_sim_environment=True,
             throttle_rate=20, throttle_burst=5),
]


def format_time_of_day(time: int) -> str:
    seconds = time // SECOND
    return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}.{time % SECOND:09}"


def format_table(header: str, settings: Mapping[str, object]) -> str:
    return "".join([header + "\n", *(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())])


def format_strategy(strategy: Strategy, plugin: Path) -> str:
    settings: Settings = {
        "name": strategy.name, "library": str(plugin), "symbols": strategy.symbols or "all",
        "start_time": format_time_of_day(strategy.start_time), "venue.throttle_rate": strategy.throttle_rate,
        "venue.throttle_burst": strategy.throttle_burst,
        **{f"parameters.{name}": value for name, value in strategy.parameters.items()}}
    if strategy.has_own_sim_environment:
        settings["environment.sim.report_delay"] = "4ms"
    return format_table("[[strategy]]", settings)


@dataclass
class Scenario:
    seed: int = 1
    clock: str = "virtual"
    speed: float = 1
    cluster: Settings = field(default_factory=dict)
    faults: Settings = field(default_factory=dict)
    events: list[Settings] = field(default_factory=list)
    random_event_count: int = 0
    strategies: list[Strategy] = field(default_factory=STRATEGIES.copy)
    prediction_directory: Path | None = None
    drops_unflushed_writes: bool = True

    def format_spec(self, tape: Path, plugin: Path) -> str:
        # Never fires. It selects storage that drops unflushed writes, so that every SIGKILL is a power loss.
        power_loss: Settings = {"action": "power_loss", "node": "journal", "progress": 1, "delay": "1h"}
        events = [*self.events, power_loss] if self.drops_unflushed_writes else self.events
        return "\n".join([format_table("", {"tape": str(tape), "seed": self.seed, "clock": self.clock}), ENVIRONMENT,
                          format_table("[wall]", {"speed": self.speed}),
                          format_table("[cluster]", DEFAULT_CLUSTER | self.cluster),
                          format_table("[faults]", self.faults | {"random_events": self.random_event_count}),
                          *(format_table("[[faults.event]]", event) for event in events),
                          *(format_strategy(strategy, plugin) for strategy in self.strategies)])


def draw_scenario(seed: int, clock: str) -> Scenario:
    """Draws a cluster shape and a fault schedule."""
    generator = random.Random(seed)
    cluster: Settings = {
        "engines": generator.randint(1, 5), "gateways": generator.randint(1, 3), "hosts": generator.randint(1, 3),
        "journal_groups": generator.randint(1, 2), "slice_messages": generator.choice([150, 400, 700]),
        "window_slices": generator.choice([1, 2, 6]), "checkpoint_slices": generator.choice([1, 3, 16]),
        "feed": generator.choice(["multicast", "unicast"])}
    return Scenario(clock=clock, speed=generator.choice([1, 2]), cluster=cluster, faults=PACKET_FAULTS | {"seed": seed},
                    random_event_count=generator.randint(10, 40))


def draw_scenario_without_replica_restarts(seed: int, clock: str) -> Scenario:
    """For a run that loses a replica for good. A restart of one of its peers would stop the group, by design."""
    generator = random.Random(seed)
    scenario = draw_scenario(seed, clock)
    for _ in range(scenario.random_event_count):
        role = generator.choice(["journal", "journal", "coordinator", "sequencer", "engine", "gateway", "host"])
        actions = ["pause", "partition", "block_send", "block_receive", "reset"]
        actions += {"journal": ["slow_disk"], "host": ["kill", "kill_worker"] * 2}.get(role, ["kill"] * 3)
        scenario.events.append({"action": generator.choice(actions), "node": role,
                                "progress": round(generator.uniform(0, 0.9), 3),
                                "duration": f"{generator.randint(1, 1000)}ms"})
    return replace(scenario, random_event_count=0)


def draw_uneven_strategies(generator: random.Random, copy_count: int) -> list[Strategy]:
    """Returns STRATEGIES, copy_count copies of each with other symbols, and one with many more steps."""
    symbols = [f"S{rank:04}" for rank in range(1, 11)]
    copies = [replace(strategy, name=f"{strategy.name}-{index}", symbols=generator.sample(symbols, 2))
              for index in range(copy_count) for strategy in STRATEGIES]
    return [*STRATEGIES, *copies, Strategy("busiest", ["S0001"], {"updates_per_action": 5, "timer_period": "2ms"})]


def draw_large_scenario(seed: int, clock: str) -> Scenario:
    """Has several sessions per core, so that the scheduler reserves cores on a large machine."""
    generator = random.Random(seed)
    scenario = draw_scenario(seed, clock)
    scenario.cluster |= {"engines": generator.randint(1, 12), "gateways": generator.randint(2, 12), "hosts": 1,
                         "journal_groups": 1}
    scenario.strategies = draw_uneven_strategies(generator, 15)
    actions = ["kill", "pause", "partition", "reset"]
    scenario.events = [{"action": action, "node": node, "progress": round(generator.uniform(0.02, 0.9), 3),
                        "duration": f"{generator.randint(1, 300)}ms"}
                       for action in actions for node in ("gateway-0", "gateway", "engine", "journal", "host")]
    return scenario
