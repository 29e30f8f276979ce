# The test build

## Planted bugs outside the product

Fifteen planted bugs, three of which break the quorum, were compiled into `lomond`. A weak `is_bug_planted` returned false there, and
tests linked a strong one. The branches and the names were thus in the released binary, behind flags in writable memory.

| Option | Assessment |
|---|---|
| Compile the whole program again with a definition | Not built. The optimized build with its tests takes 10.6 CPU minutes |
| Compile the five affected modules again | Not built. They were about 40% of the product's compile time in one ninja log |
| Link second copies of the affected files first, and allow duplicate symbols | Not built. A unity build inlines the product's copy into its callers, so a bug could silently not apply |
| Hooks, with each defect's code in `tests/` | Not built. Each bug needs a hook with access to private state, and the hooks stay in the product |
| **Give the affected files of a module their own object file, and compile that twice** | Chosen. The linker takes an archive member only for an undefined symbol, so the test's copy replaces it |

The product's `is_bug_planted` is `consteval`, so that the names are absent also without optimization. The cost is two more small translation units per
affected module, and no inlining between those files and the rest of their module. The effect of that on speed was not measured.

## Checks that abort, and bugs that must be caught

The journal simulation counts a planted bug as caught only if a client gets a wrong answer. It skipped seeds on which the product threw
first. With checks that abort, it runs each such seed in a child process instead. The check on decreasing votes exempts
`acknowledge_before_flush`, which could otherwise stop the replica before any client is harmed.

The first plan was to abort if a session's orders cross each other. But an overlay reaches the engine from a worker's checkpoint, so one
strategy's damaged process could then stop an engine that all share. That condition is an `Error` for the request.

## The time of `make test`

One run took 34 minutes and 48 CPU minutes on 2 cores, half of it in compilers and clang-tidy. CPU seconds for one small unit test,
one measurement each:

| Tool | Before | After | Change |
|---|---|---|---|
| g++ `-O0` | 5.8 | 2.8 | Precompiled library headers, which take 12.8 s to build |
| clang with sanitizers | 3.9 | 2.5 | The same, 4.2 s to build |
| clang-tidy | 5.9 | 5.4 | The same. Rejected: the checks still visit every declaration |
| clang-tidy | 5.9 | 4.5 | `-fdelayed-template-parsing`, which skips templates that the unit does not instantiate |

`make sanitize` set the seed count to 20 to shorten the simulations. That also raised the two tests on large tapes from 5 and 3 seeds to 20, and
they took 121 of the 739 s under AddressSanitizer. The value is now a limit.

`make` had also started the sanitizer builds before pytest, so the stage that waits most ran last. It now starts when the program is built.

`-ftime-trace` later showed that Boost.PFR took 47 of the 66 s of `lomond_runtime` under clang. It counts the members of a struct that it cannot value-initialize by trying every number up to its size in bytes. One
default member initializer cut the unit to 21 s, in each of the two sanitizer builds. No other struct took more than 0.5 s. gold links a sanitizer program in 1.8 s instead of 3.0 s, but prints about 140 warnings for each one with AddressSanitizer. It was in b48eff0, and was removed.

## ThreadSanitizer on whole runs

The unit tests of `cluster` and `adapters` start hardly any thread, so adding them alone would have proved nothing. Four small runs take 23 CPU seconds. A supervisor restarts a node that the sanitizer
has stopped, and a run with a planted race exited with status 0. The test therefore looks for report files, and found that race.

## A fast loop on many cores

With one translation unit per module, a full build took 82 s on 32 cores because one unit did, and any edit in that module cost as much. These are single measurements on 32 cores.

| Change | Result |
|---|---|
| Units of at most six files of one directory, except in the modules of a step | The program and its tests build in 58 s, and the longest unit takes 31 s. The CPU time rises, because each unit parses its headers |
| `ccache`, with the checkout as its base directory | A further checkout of the same commit builds in 30 s and 100 CPU seconds, on a loaded machine |
| pytest by case instead of by file | 3 minutes, of which the longest test takes 70 s. Module fixtures are repeated in each worker |
| Simulations by case, and all stages side by side | `make test` in a new checkout takes 6.5 minutes with a partly filled cache. It needs 115 CPU minutes, so the cores are now the limit |
| An edit of one journal source, and `make test-quick` | 47 s |

**Wrong guess:** that smaller units were free of risk. Whole-module units had hidden six missing includes, and a new file moves the boundaries between units, so a further one can appear with an unrelated change.
`UNITY=OFF` finds them all. One file per unit was not made the default: checking only the syntax of each file takes 14 CPU minutes, nearly as much as the whole build.
