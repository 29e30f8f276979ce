# Sharing Python and its libraries between strategies

Each of a strategy's four session processes, and its check, started an interpreter, imported numpy and hashed it. [worker-template](worker-template.md) had left that open.

## What a template imports

| Option | Outcome |
|---|---|
| Every installed module that the constructor has loaded | Rejected. `os.environ["OMP_NUM_THREADS"] = "1"` or a change of `sys.path` before the import would have no effect |
| The user's modules too | Rejected. Strategies would share their import-time state, and each has its own directory |
| **The installed modules of the script's leading import statements** | Chosen. No code of the user precedes them, so the order is that of a script. The list continues into the first module of the user |

The check before a run makes those imports itself, and drops the list if one of them has loaded a module of the user. A template declines if an import leaves a thread or a descriptor,
which its children would lack. It counts threads after one fork, because OpenBLAS ends its pool there. Workers then start from the plain template, as they do if the import fails or times out,
so such a failure is still attributed to the strategy's constructor. The host does not block while a template imports.

Each path has its own template, so a generator that an unknown library seeds at its import still differs between paths. `random` and `numpy.random` are reseeded after the fork,
unless a library has seeded them: a fork would otherwise make a strategy that relies on that seed nondeterministic.

## Measurements

300 copies of the starter's `quoter.py` on 100 instruments of a tape with 400,000 messages, with a noisy `live` path. One run each, on 8 cores of a loaded machine. Memory is the peak sum of anonymous PSS.

| Strategies | Templates | CPU seconds | Memory, MiB | Wall, s |
|---|---|---|---|---|
| With `import numpy` | No (222d4ff) | 427 | 17,962 | 95 |
| With `import numpy` | Yes | 84 | 4,537 | 26 |
| Without | Yes | 66 | 2,433 | 12 |
| With `import numpy` | Yes, and sessions do not walk `sys.modules` | 96 | 3,570 | 43 |

A walk over all modules changes their reference counts, which copies the shared pages. Avoiding two of them took an idle strategy with numpy from 19.5 to 12.7 MiB.
A `backtest` of the 300 with numpy takes 28 CPU seconds with its template, and 77 without.
With a840ca87, on 8 cores of a loaded machine and 20,000 messages, their `run` took 39.0, 38.1 and 40.2 CPU seconds. The largest sum of `Pss_Anon`, sampled twice a second, was 2.9, 3.9 and 4.1 GB.
With a `numpy.loadtxt` in each constructor it was 5.2 GB, as with c61c2e72.

## Other interpreters

The plugin uses the full C API through pybind11, so each minor version needs its own. A wheel has the plugin as the package's `__init__.so`, which does not name `libpython`: a notebook's interpreter
provides the symbols, and the program loads the environment's `libpython` first. A virtual environment of the default version needs no wheel. Wheels for conda-forge's 3.10 and 3.12 were installed with pip,
and ran the starter's quoter, a spawned pool and pandas beside Debian's 3.11 in one run. `make test-wheel` repeats such a check, and CI runs it for those two versions.

## Not built

- `diff` starts its interpreters without a template.
- The checks of different scripts share nothing, because only a constructor shows a script's libraries.
- A run records the interpreter's path and the imported packages' hashes, but not its version.
- Python 3.13 is untested; Debian's pybind11 2.10 predates it.
