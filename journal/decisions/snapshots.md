# Running a strategy from a real snapshot

[strategy-builds](strategy-builds.md) imitated a strategy's directory by wrapping 42 functions of the C library. The list was never complete: a fortified `open`, `realpath`, `glob`, the dynamic
linker and every child process bypassed it. Sessions also wrote to the original directory, so a resume had to tell their writes from edits. That took five files, and caused four known issues.

[redirected-paths](redirected-paths.md) changes what this says of absolute paths, shared files and the checks of placeholders.

## Observing the constructor

| Option | Outcome |
|---|---|
| `ptrace` | Rejected. A process has one tracer, so it fails under `gdb` and `strace` |
| fanotify, a mount namespace, FUSE | Rejected. They need a privilege or user namespaces |
| inotify | Rejected. It does not report `stat`, or which process acted |
| **seccomp user notification** | Chosen. It needs only `no_new_privs`, and threads and children inherit it |

The listener is a thread of the constructor's own process. In the launcher it would serialize all constructors, and Yama lets a forked sibling read no grandchild's memory.
The observed thread can hold the dynamic linker's lock, so the listener does not allocate. It records a file's modification time before the call, which shows what the constructor has changed.

The kernel cannot tell Python's listing of a `sys.path` entry from a `glob`. Names are therefore outside the hash, as before: a new output directory would otherwise refuse every resume.

## The private directory

Each process gets a real tree, with every file at its original absolute path below the tree's root. A root at the files' common ancestor would break `parents[2] / "project"`, which the kernel
sees only resolved. At the end, the process deletes what it has not changed and drops the empty ancestors, so `trades.csv` is in `work/live/NAME/`.

| Files | Method | Reason |
|---|---|---|
| Up to 8 MiB, or opened for writing by the constructor | Copied | A write through a hard link would reach every process |
| Libraries and other large files | Read-only hard links | 900 copies of 64 MiB are 56 GiB, and a library's pages must be shared |
| A bundled strategy | No directory | It writes nothing |
| A single file that does not ask for its location | An empty directory | One `mkdir` and one `rmdir` |

Absolute paths still lead to the originals. For `sys.path`, an entry of `sys.path_hooks` substitutes the copy. For `dlopen`, a generated library whose `SONAME` is the original path is loaded first,
because the dynamic linker compares names before it opens a file. A data file at a fixed absolute path is external state.

## Omitted neighbours

A callback that tests `weights.csv` with `exists` must not trade on its defaults silently, and a callback that overwrites last night's `trades.csv` must work.

| Placeholder | Outcome |
|---|---|
| None, a dangling link or an unreadable file | Rejected. `exists` and `std::ifstream` hide the error, and root reads anything |
| A link to the original | Rejected. Writes reach it, and `cp -rL` of a run copies secrets |
| A file with a lease | Rejected. It is synchronous, but needs a descriptor for each and takes SQLite's `O_RDWR` for a write |
| inotify | Rejected. A user has 128 instances, and a host's single one would race with the seal |
| **A sparse file whose access time is 0** | Chosen. The kernel records the first read for free, also by a child or `mmap`. Under `noatime`, `mincore` shows it |

The times are checked after `on_start`, after `on_stop` and at an exception, so every path halts at the same event. A first read at 09:30 is thus reported only at the close.

## Cost

CPU seconds of a run of 300 C++ quoters on 1,000 messages, in three alternating runs on 8 cores of a loaded machine. Other changes since the release are included.

| Library | 5b9f063 | Snapshots |
|---|---|---|
| A single file | 19, 19, 17 | 20, 19, 19 |
| Location-dependent, with 20 neighbours | 19, 24, 25 | 23, 29, 30 |

The second row costs about 15 ms per strategy. `src/strategy_package` went from 3,830 lines to about 2,800, and the observer adds 270 in `src/io`. The aim was half. What remains is mostly the selection
of files, which the wrappers never did: the scanners of imports and ELF files, the package hashes and the six archive versions.

## Size

The lexer of imports in C++ and the walk of `ast` in `loader.py` became one scanner in Python, which runs in the check after the observation has ended. That removed about 300 lines here, and added about 100 there.
It no longer sees an import inside a string, so `exec` counts as a dynamic import. The directory has about 2,750 lines, and the aim of 1,900 is missed:

| Part | Lines | Why it stays |
|---|---|---|
| Selection, placeholders, installed software | 700 | Discovery is automatic, and an omitted neighbour must not change trading silently |
| Loader and Python plugin | 540 | Attribution of load errors, environments and templates |
| Private directory and absolute paths | 440 | Private writes, shared large files, and edits that reach no session |
| Archive and its comparison | 420 | Seven versions must open, and a refusal names the file |
| Trace, package hashes, ELF, the predictors' confinement | 640 | Each serves a documented behaviour with a test |

A second attempt, with [session-interception](session-interception.md), also missed it. The directory has 2,677 lines, and 2,793 with the 116 that moved to `src/adapters/isolation`: the predictors' confinement and the
templates' checks, which 5b9f063 did not have. The listener has 714 more in `src/io/seccomp`. It found no mechanism that can go without a loss for users. These are estimates from reading, and none was built:

| Deletion | Lines | Loss |
|---|---|---|
| The ELF code, with libraries through the listener | 270 | A strategy with an absolute run path or `LD_LIBRARY_PATH` is intercepted too, and a debugger reads the original library |
| All of a package's hash but its code | 130 | A package that generates code refuses the resume, and changed package data goes unnoticed |
| Placeholders below the code's directory and for constants | 120 | A callback's optional file is silently missing |
| One map of entries instead of six sets, and fewer files | 150 | None, but it rewrites the selection rules |
| The removal of unchanged files, the rules for credentials, and the order of file times in `diff` | 110 | Outputs are hard to find, bundles have secrets, and `diff` blames a correct strategy |

Only all five together reach 1,900. Libraries help little: libelf replaces about 25 lines, and a tar library would add a format to the seven that must open.

A third review, by a model that wrote none of it, also found no mechanism to delete. Only the first row was built:

| Change | Lines | Outcome |
|---|---|---|
| The collector decides the redirection, instead of each process | -25 | Built. The second construction and the check of programs added 70 here, so the directory has 2,722 |
| The second construction instead of the search of the text | -25 | A callback's absolute path would give the original |
| The listener instead of the stub libraries | -270 | A replay or a machine without the run's `LD_LIBRARY_PATH` never asks for the original path. Loading the copies first by their paths works only for libraries with a `SONAME` |
| libelf | -12 | It only reads the dynamic section. The stub and the edit of `DT_NEEDED` stay, and users get one more dependency |
| `glob`, `std::filesystem::copy` | 0 | `glob` is in use. No directory is copied: the entries come from the archive, as sparse files and hard links too |

## Wrong guesses

- `/usr/bin` was no system directory, because the wrappers had never seen an `execve`. The first snapshots contained `cat` and `python3`.
- `unlink` of a link, resolved afterwards, made its target an output, which a session then read as an empty file. A path now counts as replaced only if its time has changed.
- joblib needs the script's functions by value. Importing the script in its workers repeats a top-level `Parallel` without end.

## Not built

- A lookup below a directory that exceeds the placeholder limits is silent, unless a constant names that directory.
- The data files that callbacks read from installed packages are no longer hashed.
