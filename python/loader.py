"""The part of the module `lomond` that is written in Python. Names with an underscore serve python_strategy.cpp."""

import os
import sys
import types

_SCRIPT_MODULE_NAME = "__strategy__"


class Strategy:
    """The base class of a strategy. Callbacks that a subclass does not override are never called."""

    _script_module: types.ModuleType

    def __init__(self, parameters: object) -> None: ...
    def on_start(self, context: object) -> None: ...
    def on_stop(self, context: object) -> None: ...
    def on_book_update(self, context: object, event: object) -> None: ...
    def on_trade(self, context: object, event: object) -> None: ...
    def on_market_status(self, context: object, event: object) -> None: ...
    def on_order_accepted(self, context: object, event: object) -> None: ...
    def on_order_rejected(self, context: object, event: object) -> None: ...
    def on_order_updated(self, context: object, event: object) -> None: ...
    def on_order_filled(self, context: object, event: object) -> None: ...
    def on_order_canceled(self, context: object, event: object) -> None: ...
    def on_order_expired(self, context: object, event: object) -> None: ...
    def on_order_event(self, context: object, event: object) -> None: ...
    def on_timer(self, context: object, timer_id: int) -> None: ...
    def on_save(self) -> bytes | None: ...
    def on_load(self, state: bytes) -> None: ...


def _create_strategy(script_path: bytes, parameters: object) -> Strategy:
    """Runs the script in a new module, so that instances in one process share no global variables."""
    module = sys.modules[_SCRIPT_MODULE_NAME] = types.ModuleType(_SCRIPT_MODULE_NAME)
    module.__file__ = os.fsdecode(script_path)
    with open(script_path, "rb") as script:
        exec(compile(script.read(), module.__file__, "exec"), vars(module))
    strategy_class = _find_strategy_class(module)
    _check_callbacks(strategy_class)
    strategy_class._script_module = module
    return strategy_class(parameters)


def _find_strategy_class(module: types.ModuleType) -> type[Strategy]:
    classes = {value for value in vars(module).values() if isinstance(value, type) and issubclass(value, Strategy)}
    leaves = [value for value in classes if value.__module__ == module.__name__ and not value.__subclasses__()]
    if len(leaves) != 1:
        names = ", ".join(sorted(leaf.__name__ for leaf in leaves)) or "none"
        raise TypeError(f"{module.__file__} must define exactly one subclass of lomond.Strategy; it defines {names}")
    return leaves[0]


def _check_callbacks(strategy_class: type[Strategy]) -> None:
    """Rejects a misspelled callback, which would otherwise never run."""
    for name in dir(strategy_class):
        if name.startswith("on_") and not hasattr(Strategy, name):
            import difflib

            for match in difflib.get_close_matches(name, vars(Strategy), n=1, cutoff=0.85):
                if getattr(strategy_class, match) is getattr(Strategy, match):
                    raise TypeError(f"{strategy_class.__name__}.{name} is not a callback; did you mean '{match}'?")
    if strategy_class.on_save is not Strategy.on_save and strategy_class.on_load is Strategy.on_load:
        raise TypeError(f"{strategy_class.__name__} overrides on_save, so it must override on_load too")


def _find_override(strategy: Strategy, name: str) -> object:
    callback = getattr(strategy, name)
    return None if getattr(callback, "__func__", None) is getattr(Strategy, name) else callback


def _save_state(strategy: Strategy) -> bytes | None:
    sys.modules[_SCRIPT_MODULE_NAME] = strategy._script_module  # pickle finds the script's classes here.
    state = strategy.on_save()
    if state is not None and not isinstance(state, bytes):
        raise TypeError(f"on_save must return bytes or None, not {type(state).__name__}")
    return state


def _load_state(strategy: Strategy, state: bytes) -> None:
    sys.modules[_SCRIPT_MODULE_NAME] = strategy._script_module
    strategy.on_load(state)


def _format_exception(error: BaseException, frames: types.TracebackType | None) -> str:
    import traceback

    while frames is not None and frames.tb_frame.f_globals is globals():
        frames = frames.tb_next
    text = "".join(traceback.format_exception(type(error), error, frames))
    return text.rstrip().encode(errors="backslashreplace").decode()


def _format_fields(value: object) -> str:
    names = [name for name, member in vars(type(value)).items() if isinstance(member, property)]
    return f"{type(value).__name__}({', '.join(f'{name}={getattr(value, name)!s}' for name in names)})"
