# Python strategies

Python strategies must use the same runner as C++ ones, and the main binary must run without Python. So the interpreter
is embedded in an optional library, which presents a Python class as a `Strategy`.

## Exceptions across the library boundary

The first build linked libgcc statically. A program linked that way aborts when a library that it loaded throws, and the
Python library aborted likewise when a context method threw through it. Each had its own copy of the unwinder. Both
cases work with a shared libgcc, so only libstdc++ is static.

## Cost of a callback

A loop called `on_book_update` 300,000 times. Each figure is one run, in calls per CPU second on a loaded machine.

| Callback | Rate |
|---|---|
| Empty | 1,560,000 |
| The starter quoter, with `py::enum_` | 88,000 |
| The starter quoter, with `enum.Enum` and a type caster | 177,000 |

Taking the interpreter lock and copying the event cost under 1 us together. Half of the quoter's time went into
creating and comparing pybind11's enumeration objects, so enumerations are native singletons. Events are still copied:
a reused object would save little, and would change under a strategy that keeps it. Overrides are looked up once, so
other callbacks never enter the interpreter.

## Hash seed

Python randomizes string hashes per process, so a loop over a set of symbols would differ between paths. The
interpreter's seed is fixed instead of blaming the strategy.

## A strategy's own modules

[strategy-builds.md](strategy-builds.md) supersedes the importer and extends the selection.

Only the script was archived. A module beside it could not be imported, and the workaround, `PYTHONPATH`, is one setting
for the whole run: two strategies that each had a `settings.py` both loaded the first. An edited module kept the build's
hash, so its effect was attributed to timing.

| Way to select the modules | Outcome |
|---|---|
| Every file in the script's directory | Rejected. A desk keeps many strategies in one directory, and editing one would change all their builds |
| `sys.modules` after the constructor | Rejected. It misses imports inside callbacks, and runs the strategy's code to parse a spec |
| Python's `modulefinder` | Rejected. The launcher would need an interpreter to compute a hash, and computed names would still be missed |
| A lexical scan of import statements | Chosen. An `import` inside a string adds an unused module, which is harmless. Code with computed names gets every module |

A zip file on `sys.path` would have needed no importer. But it cannot load extension modules, and a module on `PYTHONPATH`
that opens a file beside its `__file__` would stop working. The importer therefore always runs the archived bytes, and
sets `__file__` to an unchanged copy if there is one. A build stays one file, so deployment and bundles did not change.
A script without modules keeps its earlier hash.

One process can hold several strategies, as in the check before a run. Each has its own module objects, which are
swapped into `sys.modules` when another strategy is called.
