"""The part of the module `lomond` that is written in Python. Names with an underscore serve python_strategy.cpp."""

import os
import sys
import types
from collections import abc
from importlib import machinery

_SCRIPT_MODULE_NAME = "__strategy__"


class Strategy:
    """The base class of a strategy. Callbacks that a subclass does not override are never called."""

    _lomond_build: "_Build"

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


class _SourceLoader(machinery.SourceFileLoader):
    """Loads a module from the content that the build holds, whether or not its path exists."""

    def __init__(self, name: str, path: str, content: bytes) -> None:
        super().__init__(name, path)
        self.content = content

    def get_data(self, path: str) -> bytes:
        return self.content if path == self.path else super().get_data(path)

    def get_code(self, fullname: str) -> types.CodeType:
        code: types.CodeType = compile(self.content, self.path, "exec")
        return code


class _Build:
    """Imports the modules of one strategy instance, so that instances in one process share no global variables."""

    active: "_Build | None" = None

    def __init__(self, path: str, files: dict[str, bytes]) -> None:
        self.path = path
        self.files = files
        top_level_names = {file.replace("/", ".").partition(".")[0] for file in files}
        self.top_level_names = (top_level_names - sys.stdlib_module_names - {"lomond"}) | {_SCRIPT_MODULE_NAME}
        # This build's modules while it is inactive, and those that it shadows while it is active.
        self.hidden_modules: dict[str, types.ModuleType] = {}

    def activate_modules(self) -> None:
        """Makes import statements and pickle find this build's modules."""
        if _Build.active is not None:
            _Build.active.swap_modules()
            sys.meta_path.remove(_Build.active)
        self.swap_modules()
        sys.meta_path.insert(0, self)
        _Build.active = self

    def swap_modules(self) -> None:
        removed_modules = {name: sys.modules.pop(name) for name in list(sys.modules) if self.owns_module(name)}
        sys.modules.update(self.hidden_modules)
        self.hidden_modules = removed_modules

    def owns_module(self, name: str) -> bool:
        return name.partition(".")[0] in self.top_level_names

    def find_spec(self, name: str, path: abc.Sequence[str] | None,
                  target: object = None) -> machinery.ModuleSpec | None:
        if not self.owns_module(name):
            return None
        stem = name.replace(".", "/")
        for prefix in (f"{stem}/__init__", stem):
            for suffix in (*machinery.EXTENSION_SUFFIXES, ".py"):
                if prefix + suffix in self.files:
                    return self.create_spec(name, prefix + suffix, is_package=prefix != stem)
        # A directory without __init__.py is a namespace package, which has the lowest precedence.
        if any(file.startswith(f"{stem}/") for file in self.files):
            return machinery.PathFinder.find_spec(name, path) or machinery.ModuleSpec(name, None, is_package=True)
        return None

    def create_spec(self, name: str, file: str, is_package: bool) -> machinery.ModuleSpec | None:
        from importlib.util import spec_from_file_location

        original_path = self.find_original(file)
        path = original_path or os.path.join(self.path, file)
        search_path = [os.path.dirname(path)] if is_package else None
        if file.endswith(".py"):
            return spec_from_file_location(
                name, path, loader=_SourceLoader(name, path, self.files[file]), submodule_search_locations=search_path)
        path = original_path or _create_memory_file(self.files[file])
        return spec_from_file_location(
            name, path, loader=machinery.ExtensionFileLoader(name, path), submodule_search_locations=search_path)

    def find_original(self, file: str) -> str | None:
        """Returns the path of an unchanged copy, which lets debuggers find the source and the module its data files."""
        for directory in (os.path.dirname(self.path), *sys.path):
            path = os.path.join(directory, file)
            if os.path.isfile(path):
                with open(path, "rb") as original:
                    if original.read() == self.files[file]:
                        return path
        return None


def _create_memory_file(content: bytes) -> str:
    """Returns a path that is valid until the process exits."""
    with open(os.memfd_create("module"), "wb", closefd=False) as file:
        file.write(content)
        return f"/proc/self/fd/{file.fileno()}"


def _start_pdb_on_trap() -> None:
    """For `lomond replay --pdb`. Python runs the handler of SIGTRAP on its next call, which may be to this module."""
    import pdb
    import signal

    signal.signal(signal.SIGTRAP, lambda _, frame: pdb.Pdb(skip=[__name__]).set_trace(frame))


def _create_strategy(build_path: bytes, script: bytes, files: dict[bytes, bytes], parameters: object) -> Strategy:
    if "LOMOND_PDB" in os.environ:
        _start_pdb_on_trap()
    build = _Build(os.fsdecode(build_path), {os.fsdecode(path): content for path, content in files.items()})
    build.activate_modules()
    module = sys.modules[_SCRIPT_MODULE_NAME] = types.ModuleType(_SCRIPT_MODULE_NAME)
    is_archive = build.path.endswith(".pybuild")
    module.__file__ = os.path.join(build.path, f"{_SCRIPT_MODULE_NAME}.py") if is_archive else build.path
    loader = module.__loader__ = _SourceLoader(_SCRIPT_MODULE_NAME, module.__file__, script)
    exec(loader.get_code(_SCRIPT_MODULE_NAME), vars(module))
    strategy_class = _find_strategy_class(module)
    _check_callbacks(strategy_class)
    strategy_class._lomond_build = build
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
    state = strategy.on_save()
    if state is not None and not isinstance(state, bytes):
        raise TypeError(f"on_save must return bytes or None, not {type(state).__name__}")
    return state


def _format_exception(error: BaseException, frames: types.TracebackType | None) -> str:
    import traceback

    while frames is not None and frames.tb_frame.f_globals is globals():
        frames = frames.tb_next
    text = "".join(traceback.format_exception(type(error), error, frames))
    return text.rstrip().encode(errors="backslashreplace").decode()


def _format_fields(value: object) -> str:
    names = [name for name, member in vars(type(value)).items() if isinstance(member, property)]
    return f"{type(value).__name__}({', '.join(f'{name}={getattr(value, name)!s}' for name in names)})"
