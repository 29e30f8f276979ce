"""The part of the module `lomond` that is written in Python. Names with an underscore serve python_strategy.cpp."""

import os
import sys
import types
from collections import abc
from importlib import machinery, util

_SCRIPT_MODULE_NAME = "__strategy__"
_MAX_PICKLE_SIZE = 64 << 20  # The scan of a larger file covers only its start.
# multiprocessing.set_executable can select another version of Python, which cannot load the plugin.
_SPAWN_CODE = """import sys
from importlib import util
if sys.implementation.cache_tag == cache_tag and "__strategy__" not in sys.modules:
    if "lomond" not in sys.modules:
        sys.modules["lomond"] = util.module_from_spec(util.spec_from_file_location("lomond", plugin_path))
    sys.modules["lomond"]._prepare_child_processes(plugin_path, snapshot_arguments)
"""


class Strategy:
    """The base class of a strategy. Callbacks that a subclass does not override are never called."""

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


class _Snapshot:
    """Finds the script under its module name, and the copy of an original directory or zip file in sys.path."""

    def __init__(self, script_path: str, root: str, archived_paths: list[str]) -> None:
        self.script_path, self.root = script_path, root
        self.files = set(archived_paths)
        self.ancestors = {path.rsplit("/", count)[0] for path in archived_paths for count in range(path.count("/"))}
        sys.meta_path.append(self)
        if root:
            sys.path_hooks.insert(0, self.create_finder)
            sys.path_importer_cache.clear()
            sys.path[:] = map(self.locate_copy, sys.path)

    def locate_copy(self, path: str) -> str:
        original = os.path.abspath(path)
        is_in_zip_file = any(original.startswith(f"{file}/") for file in self.files)
        return self.root + original if original in self.ancestors or is_in_zip_file else path

    def create_finder(self, path: str) -> machinery.FileFinder:
        """An entry of sys.path_hooks. It also replaces the entry of sys.path, which child processes inherit."""
        if (copy_path := self.locate_copy(path)) == path:
            raise ImportError(f"the snapshot has no file in {path}")
        sys.path[:] = [copy_path if entry == path else entry for entry in sys.path]
        finder: machinery.FileFinder = getattr(machinery.PathFinder, "_path_hooks")(copy_path)
        return finder

    def find_spec(self, fullname: str, path: object, target: object = None) -> machinery.ModuleSpec | None:
        if fullname != _SCRIPT_MODULE_NAME:
            return None
        return util.spec_from_loader(fullname, machinery.SourceFileLoader(fullname, self.script_path))


class _PackageWatcher:
    """A finder that reports the first attempt to import each of its names, and finds nothing."""

    def __init__(self) -> None:
        self.names: set[str] = set()

    def watch_names(self, names: list[str], on_use: abc.Callable[[str], None]) -> None:
        self.names, self.on_use = set(names), on_use
        if names:
            sys.meta_path.insert(0, self)
            os.register_at_fork(before=self.report_all_names)

    def report_names(self, is_used: abc.Callable[[str], bool]) -> None:
        for name in filter(is_used, sorted(self.names)):
            self.on_use(name)
            self.names.discard(name)

    def report_all_names(self) -> None:
        """Precedes the start of a child process, whose imports this process does not see."""
        self.report_names(lambda _: True)

    def find_spec(self, fullname: str, path: abc.Sequence[str] | None, target: object = None) -> None:
        """The import of a member of a missing namespace package ends at that package."""
        self.report_names(lambda name: name == fullname or (
            name.startswith(f"{fullname}.") and machinery.PathFinder.find_spec(fullname, path) is None))


_package_watcher = _PackageWatcher()


def _prepare_child_processes(plugin_path: str, snapshot_arguments: tuple[str, str, list[str]]) -> _Snapshot:
    """An interpreter that multiprocessing or joblib spawns first unpickles sys.argv, which thereby runs _SPAWN_CODE.

    This needs no import of either, which would be slow and could hide a module of the strategy.
    """
    class SpawnSetup:
        def __reduce__(self) -> tuple[object, ...]:
            _package_watcher.report_all_names()
            for name, module in list(sys.modules.items()):
                # As for a script, joblib then sends the functions instead of importing their file again.
                if name.endswith("cloudpickle") and _SCRIPT_MODULE_NAME in sys.modules:
                    getattr(module, "register_pickle_by_value", id)(sys.modules[_SCRIPT_MODULE_NAME])
            return exec, (_SPAWN_CODE, {"cache_tag": sys.implementation.cache_tag, "plugin_path": plugin_path,
                                        "snapshot_arguments": snapshot_arguments})

    class FirstArgument(str):
        """The child keeps the one that _SPAWN_CODE has made, for its own children."""

        def __reduce__(self) -> tuple[object, ...]:
            return eval, ("__import__('sys').argv[0]", {"setup": SpawnSetup()})

    sys.argv[:] = [FirstArgument(snapshot_arguments[0])]
    return _Snapshot(*snapshot_arguments)


class _StandardImports:
    """A context for this module's own imports, which neither see nor hide a strategy's `signal.py` or `token.py`."""

    path = list(sys.path)
    modules = dict(sys.modules)

    def __enter__(self) -> None:
        self.swap_state()

    def __exit__(self, *_: object) -> None:
        self.swap_state()

    @classmethod
    def swap_state(cls) -> None:
        sys.path, cls.path = cls.path, sys.path
        modules, cls.modules = cls.modules, dict(sys.modules)
        sys.modules.update(modules)
        _retain_modules(modules)


def _retain_modules(names: abc.Iterable[str]) -> None:
    for name in sys.modules.keys() - names:
        del sys.modules[name]


def _configure_signals() -> None:
    """As in a script, a failed write raises an exception. SIGINT comes from outside, so it must not become one."""
    signals = __import__("_signal")  # `signal` would hide a module of the strategy.
    signals.signal(signals.SIGPIPE, signals.SIG_IGN)
    signals.signal(signals.SIGXFSZ, signals.SIG_IGN)
    if signals.getsignal(signals.SIGINT) is signals.default_int_handler:
        signals.signal(signals.SIGINT, signals.SIG_DFL)


def _start_pdb_on_trap() -> None:
    """For `lomond replay --pdb`. Python runs the handler of SIGTRAP on its next call, which may be to this module."""
    with _StandardImports():
        import pdb
        import signal

    signal.signal(signal.SIGTRAP, lambda _, frame: pdb.Pdb(skip=[__name__]).set_trace(frame))


def _create_strategy(snapshot_arguments: tuple[str, str, list[str]], import_roots: list[str],
                     prefers_standard_library: bool, startup_modules: set[str], plugin_path: str,
                     import_libraries: abc.Callable[[], None], parameters: object) -> Strategy:
    if "LOMOND_PDB" in os.environ:
        _start_pdb_on_trap()
    script_path = snapshot_arguments[0]
    snapshot = _prepare_child_processes(plugin_path, snapshot_arguments)
    index = len(sys.path) if prefers_standard_library else 0
    sys.path[index:index] = [os.path.dirname(script_path), *map(snapshot.locate_copy, import_roots)]
    _forget_shadowed_modules(startup_modules)
    import_libraries()
    module = sys.modules[_SCRIPT_MODULE_NAME] = types.ModuleType(_SCRIPT_MODULE_NAME)
    module.__file__ = script_path
    with open(script_path, "rb") as script:
        code = compile(script.read(), script_path, "exec")
    exec(code, vars(module))
    strategy_class = _find_strategy_class(module)
    _check_callbacks(strategy_class)
    return strategy_class(parameters)


def _get_module_file(module: object) -> str | None:
    """An ordinary attribute access would execute a lazily imported module."""
    is_module = issubclass(type(module), types.ModuleType)
    path = object.__getattribute__(module, "__dict__").get("__file__") if is_module else None
    return path if isinstance(path, str) else None


def _list_leading_imports(path: str) -> abc.Iterator[tuple[str, list[str]]]:
    """Yields the module and the member names of each absolute import that precedes the file's other statements."""
    with _StandardImports():
        import ast

    with open(path, "rb") as file:
        statements = ast.parse(file.read()).body
    for statement in statements:
        if isinstance(statement, ast.Import):
            yield from ((alias.name, list[str]()) for alias in statement.names)
        elif isinstance(statement, ast.ImportFrom) and statement.module and not statement.level:
            yield statement.module, [alias.name for alias in statement.names]
        elif not (isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Constant)):
            return


def _import_leading_libraries(script_path: str, is_installed: abc.Callable[[bytes], bool]) -> list[str]:
    """Imports and returns the installed modules that the script imports before any of the user's code can affect them.

    Returns none if they import a module of the user, which a template cannot share.
    """
    names: list[str] = []
    earlier_modules = set(sys.modules)
    paths = [script_path]
    try:
        for path in paths:
            for name, members in _list_leading_imports(path):
                package = name.partition(".")[0]
                spec = machinery.PathFinder.find_spec(package) if package != __name__ else None
                if spec is not None and not is_installed(os.fsencode(
                        spec.origin or next(iter(spec.submodule_search_locations or [path])))):
                    paths += [spec.origin] if spec.origin and spec.origin.endswith(".py") else []
                    paths[:] = dict.fromkeys(paths)
                    break
                if package != __name__ and package not in sys.stdlib_module_names:
                    __import__(name, fromlist=members)
                    names += [name, *filter(sys.modules.__contains__, (f"{name}.{member}" for member in members))]
    except Exception:
        return []  # The script's own import reports it.
    files = [_get_module_file(sys.modules[name]) for name in sys.modules.keys() - earlier_modules]
    is_shared = all(is_installed(os.fsencode(file)) for file in files if file and os.path.isabs(file))
    return list(dict.fromkeys(names)) if is_shared else []


_seeded_random_state: tuple[object, ...] | None = None


def _import_template_libraries(names: list[str]) -> None:
    global _seeded_random_state
    if names:
        random = __import__("random")
        initial_state = random.getstate()
        for name in names:
            __import__(name)
        _seeded_random_state = random.getstate() if random.getstate() != initial_state else None
    __import__("gc").freeze()  # A collection would copy the shared pages.


def _reseed_generators() -> None:
    """A template's child gets its own random numbers, unless a library has seeded the generator."""
    if _seeded_random_state is not None:
        sys.modules["random"].setstate(_seeded_random_state)  # A fork reseeds this one.
    numpy_random = sys.modules.get("numpy.random")
    if numpy_random is not None and numpy_random.mtrand._rand._bit_generator._seed_seq is not None:
        numpy_random.seed()


def _forget_shadowed_modules(startup_modules: set[str]) -> None:
    """Lets the script's directory precede the standard modules that only `lomond` has imported, such as `operator`."""
    if not os.access(sys.path[0], os.R_OK):
        return
    stems = {name.partition(".")[0] for name in os.listdir(sys.path[0])} & sys.stdlib_module_names
    for name in filter(sys.modules.__contains__, stems - startup_modules - set(sys.builtin_module_names)):
        spec = machinery.PathFinder.find_spec(name, sys.path[:1])
        if spec is not None and spec.origin is not None:
            _retain_modules([other for other in sys.modules if other.partition(".")[0] != name])


def _list_import_roots() -> list[bytes]:
    """Includes the zip files that the constructor has used and then removed from sys.path."""
    zip_paths = [path for path, finder in sys.path_importer_cache.items() if type(finder).__name__ == "zipimporter"]
    return [os.fsencode(path) for path in sys.path + zip_paths if isinstance(path, str)]


def _find_module_files(name: str, search_path: abc.Iterable[object]) -> abc.Iterator[tuple[str, str]]:
    """Yields the name and file of the module's packages and then of the module, and executes none."""
    directories = [path for path in search_path if isinstance(path, str)]
    parts = name.split(".")
    for count, part in enumerate(parts, 1):
        if (spec := machinery.PathFinder.find_spec(part, directories)) is None:
            return
        directories = [os.path.join(directory, part) for directory in directories]
        if spec.origin:
            yield ".".join(parts[:count]), spec.origin


class _ImportScanner:
    """Finds what a strategy's callbacks can import, and executes nothing. It may include unused modules."""

    def __init__(self, paths: list[str], pickles: list[bytes], is_installed: abc.Callable[[bytes], bool]) -> None:
        """`paths` has the script, and then the files that are declared or that the constructor has read."""
        self.is_installed = is_installed
        self.roots: list[str] = []  # The user's directories that are in sys.path, or that the code may add to it.
        self.own_paths = [paths[0]]  # The user's modules and zip files.
        self.package_names: set[str] = set()  # The outermost module of each import outside the standard library.
        for root in _list_import_roots():
            self.add_root(os.fsdecode(root))
        self.add_root(os.path.dirname(paths[0]))
        for path in paths:
            self.add_file(path) if path.endswith(".py") else self.scan_data_file(path)
        for content in pickles:
            self.scan_pickle(content)
        for path in self.own_paths:  # Each scan can append more.
            if path.endswith(".py") and os.access(path, os.R_OK):
                self.scan_source(path)

    def add_file(self, path: str) -> None:
        if path not in self.own_paths and os.access(path, os.R_OK) and not self.is_installed(os.fsencode(path)):
            self.own_paths.append(path)

    def add_root(self, path: str) -> None:
        if (path := os.path.abspath(path)) in self.roots or path == "/" or self.is_installed(os.fsencode(path)):
            return
        if os.path.isdir(path):
            return self.roots.append(path)
        while not os.path.exists(path):
            path = os.path.dirname(path)
        if not os.path.isfile(path):
            return
        with _StandardImports():
            import zipfile
        try:
            with zipfile.ZipFile(path) as archive:
                names = archive.namelist()
        except (OSError, zipfile.BadZipFile):
            return
        if any(name.endswith((".py", ".pyc")) for name in names):
            self.add_file(path)

    def add_module(self, name: str, directories: list[str]) -> None:
        for _, path in _find_module_files(name, directories):
            self.add_file(path)

    def list_module_names(self, directories: list[str]) -> list[str]:
        names = {entry.partition(".")[0] for directory in directories
                 if os.path.isdir(directory) and os.access(directory, os.R_OK) for entry in os.listdir(directory)}
        return sorted(filter(str.isidentifier, names))

    def add_all_modules(self, directories: list[str], source: bytes) -> None:
        """Any directory can be a namespace package, so one without __init__.py counts only if `source` names it."""
        for name in self.list_module_names(directories):
            self.add_module(name, directories)
            paths = [os.path.join(directory, name) for directory in directories]
            self.add_all_modules([path for path in paths if os.path.isfile(f"{path}/__init__.py")
                                  or (os.path.isdir(path) and name.encode() in source)], source)

    def scan_pickle(self, content: bytes) -> None:
        """A module's name is the operand of GLOBAL, or of a SHORT_BINUNICODE with its size."""
        with _StandardImports():
            import re
        if names := "|".join(self.list_module_names(self.roots)).encode():
            for match in re.finditer(rb"c((?:%s)[\w.]*)\n|\x8c(.)(?=%s)" % (names, names), content, re.DOTALL):
                name = match[1] or content[match.end():match.end() + ord(match[2])]
                self.add_module(name.decode(errors="replace"), self.roots)

    def scan_data_file(self, path: str) -> None:
        # The files of /proc have size 0, and a read of one can fail or block.
        if os.path.isfile(path) and os.path.getsize(path) > 0 and os.access(path, os.R_OK):
            with open(path, "rb") as file:
                if file.read(2) in (b"\x80\2", b"\x80\3", b"\x80\4", b"\x80\5"):
                    self.scan_pickle(file.read(_MAX_PICKLE_SIZE))

    def scan_constant(self, text: str, directory: str, can_be_root: bool) -> None:
        self.scan_data_file(path := os.path.join(directory, text))
        for root in (path, os.path.join(directory, "..", text)) if can_be_root else ():
            if os.path.isdir(root) or root.endswith((".zip", ".whl")):
                self.add_root(root)

    def scan_source(self, path: str) -> None:
        with _StandardImports():
            import ast
        with open(path, "rb") as file:
            source = file.read()
        for text in dict.fromkeys(os.fsdecode(source).replace("'", '"').split('"')):
            if text and text.isprintable():
                self.scan_constant(text, os.path.dirname(path), b"sys.path" in source)
        if any(name in source for name in (b"import_module", b"__import__", b"exec(")):
            self.add_all_modules(self.roots, source)
        try:
            nodes: list[ast.AST] = [ast.parse(source)]
        except (SyntaxError, ValueError, RecursionError):
            return  # Its import reports that, if it ever runs.
        for node in nodes:
            if isinstance(node, ast.Import):
                for alias in node.names:
                    self.add_import(alias.name, None, source)
            elif isinstance(node, ast.ImportFrom):
                base = os.path.normpath(path + "/.." * node.level) if node.level else None
                for alias in node.names:
                    self.add_import(".".join(filter(None, [node.module, alias.name])), base, source)
            elif not isinstance(node, ast.expr):
                nodes += ast.iter_child_nodes(node)

    def add_import(self, name: str, base_directory: str | None, source: bytes) -> None:
        directories = self.roots if base_directory is None else [base_directory]
        self.add_module(name, directories)
        if name.endswith("*"):
            self.add_all_modules([os.path.join(directory, *name.split(".")[:-1]) for directory in directories], source)
        package = name.partition(".")[0]
        if base_directory is None and package != __name__ and package not in sys.stdlib_module_names:
            self.package_names.update(list(dict(_find_module_files(name, sys.path)))[:1])


def _scan_imports(paths: list[str], pickles: list[bytes],
                  is_installed: abc.Callable[[bytes], bool]) -> tuple[list[bytes], list[str]]:
    scanner = _ImportScanner(paths, pickles, is_installed)
    return list(map(os.fsencode, scanner.own_paths)), sorted(scanner.package_names)


def _locate_packages(expected_names: list[str], startup_modules: set[str], adds_imported: bool) -> dict[str, bytes]:
    """Returns the outermost modules that have a file, because a namespace package can span several distributions.

    A session does not examine every imported module, which would copy the pages that it shares with its template.
    """
    _package_watcher.report_names(lambda name: name in sys.modules)
    paths = {}
    for name in list(sys.modules if adds_imported else filter(sys.modules.__contains__, expected_names)):
        is_standard = name.partition(".")[0] in sys.stdlib_module_names or name.startswith("_sysconfigdata")
        if not is_standard and name not in startup_modules and name != __name__:
            paths[name] = _get_module_file(sys.modules.get(name))
    for name in expected_names:
        if name not in paths:
            paths[name] = dict(_find_module_files(name, sys.path)).get(name)
    return {name: os.fsencode(os.path.dirname(path) if os.path.basename(path).startswith("__init__.") else path)
            for name, path in paths.items() if isinstance(path, str)
            and not any(paths.get(name.rsplit(".", count + 1)[0]) for count in range(name.count(".")))}


def _bind_callbacks(strategy: Strategy) -> types.SimpleNamespace:
    return types.SimpleNamespace(**{name: getattr(strategy, name) for name in vars(Strategy) if name.startswith("on_")})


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
            with _StandardImports():
                import difflib

            for match in difflib.get_close_matches(name, vars(Strategy), n=1, cutoff=0.85):
                if getattr(strategy_class, match) is getattr(Strategy, match):
                    raise TypeError(f"{strategy_class.__name__}.{name} is not a callback; did you mean '{match}'?")
    if strategy_class.on_save is not Strategy.on_save and strategy_class.on_load is Strategy.on_load:
        raise TypeError(f"{strategy_class.__name__} overrides on_save, so it must override on_load too")


def _save_state(strategy: Strategy) -> bytes | None:
    state = strategy.on_save()
    if state is not None and not isinstance(state, bytes):
        raise TypeError(f"on_save must return bytes or None, not {type(state).__name__}")
    return state


def _format_exception(error: BaseException, frames: types.TracebackType | None) -> str:
    while frames is not None and frames.tb_frame.f_globals is globals():
        frames = frames.tb_next
    with _StandardImports():
        import traceback

        text = "".join(traceback.format_exception(type(error), error, frames))
        message = "".join(traceback.format_exception_only(type(error), error))
    if "Traceback" in message:  # Indented, a quoted traceback differs from that of a chained exception.
        text = text.replace(message, message.replace("\n", "\n    "))
    return text.rstrip().encode(errors="backslashreplace").decode()


def _describe_load_error(error: BaseException) -> str | None:
    """Returns None unless an import or the dynamic linker has raised the error. That of ctypes has no errno."""
    is_linker_error = type(error) is OSError and error.errno is None and ".so" in str(error)
    return ascii(error) if isinstance(error, ImportError) or is_linker_error else None


def _report_exit(error: BaseException, frames: types.TracebackType | None) -> int:
    """Prints what the interpreter would for a script that ends with `error`, and returns its exit status."""
    if isinstance(error, SystemExit) and (error.code is None or isinstance(error.code, int)):
        return (error.code or 0) % 256
    print(error.code if isinstance(error, SystemExit) else _format_exception(error, frames), file=sys.stderr)
    return 1


def _create_value(value_type: type[object]) -> object:
    return value_type.__new__(value_type)


def _reduce_value(value: object) -> tuple[object, ...]:
    """Serves every pickle protocol. The default for protocols 0 and 1 aborts the process for a pybind11 class."""
    return _create_value, (type(value),), getattr(value, "__getstate__")()


def _format_fields(value: object) -> str:
    names = [name for name, member in vars(type(value)).items() if isinstance(member, property)]
    return f"{type(value).__name__}({', '.join(f'{name}={getattr(value, name)!s}' for name in names)})"
