# What belongs to a strategy's build

[snapshots](snapshots.md) supersedes the loading, and [shifted-clock](shifted-clock.md) the system time.

A build was a library alone, or a script with the modules that a lexical scan found. A linked library or a module on an added `sys.path` entry could
change without changing the hash. `diff` then called the change nondeterminism, and the earlier run stopped replaying. `$ORIGIN` and `__file__`
pointed into `builds/`, where a strategy with an optional `weights.csv` found none and traded on its defaults.

## Selecting the files

| Option | Outcome |
|---|---|
| The strategy's whole directory | Rejected. It has tapes, outputs and other strategies, so no run could resume |
| Only a better static scan | Rejected. It would have to evaluate `sys.path` expressions and repeat the dynamic linker's search |
| Trace the constructor, which the check before a run executes anyway, and scan the traced code | Chosen. The trace is exact, and the scan adds what only callbacks load |
| Also trace `on_start` | Rejected. Strategies write files there, which would get one more row |
| Also archive data files that a string constant names | Rejected. An output file is named too. It exists at a resume and not at the first start, so the hash would change |

No selection is complete, so the rest must fail with a message. An error code is not enough, because `Path.exists` and `std::ifstream` hide it. The process exits instead,
and its last line becomes the halt's reason. To tell a missing file from one that never existed, the archive lists the names that it left out. The hash does not cover that list.

## Loading them

| Option | Outcome |
|---|---|
| A mount namespace with an overlay | Rejected. It needs user namespaces |
| Run from an unpacked tree | Rejected for Python. Absolute `sys.path` entries and run paths would reach the originals, and outputs beside `__file__` would land in the cache |
| Wrap `open`, `stat`, `opendir` and `dlopen`, and redirect reads of archived paths | Chosen. One hook serves tracing and loading, C++ and Python, and extension modules that Python's audit hooks do not see |

The dynamic linker calls none of those functions. Loading the dependencies first works only if each has a `SONAME`, which `g++ -shared` does not set. `LD_LIBRARY_PATH`
is read at `exec` and loses against `DT_RPATH`. Rewriting run paths needs a larger string table. Lomond instead loads a generated library without code, which needs the strategy and all
of its dependencies, and has its own `DT_RPATH`. The linker works breadth first, so it has loaded every name before the strategy asks for it. Debian's libelf could read the
dynamic section, but would replace only about 25 lines and add a static dependency.

A process now runs one strategy, so the importer that swapped modules between strategies is gone.

## Differences from a script

Callbacks were looked up once. Overriding `__setattr__` would slow every assignment and miss those to the class. A callback is now looked up for each call, except that an
empty one stays empty until some Python code of the strategy has run.

## System time

The three paths start within a second, so `random.seed(int(time.time()))` mostly agreed. Time namespaces do not cover `CLOCK_REALTIME`. The clock functions are wrapped as
`malloc` is, during the strategy's calls only, because the wall clock's ticks and the logs need the real time. The offsets are negative: with a clock that is ahead,
`pthread_cond_timedwait` would wait for the whole offset. They exceed a year, so that a seed from the date differs too.
