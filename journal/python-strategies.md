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
