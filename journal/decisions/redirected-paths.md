# Redirecting absolute paths to the snapshot

[Snapshots](snapshots.md) left two gaps. A fixed absolute path led to the original file, so an edit reached running sessions and later replays. A callback could not write a shared file above 8 MiB.

[session-interception](session-interception.md) tries the mounts, and replaces this page's cost and gaps.

| Option | Outcome |
|---|---|
| Hash the originals in each process, and halt on a change | Rejected without a build. An edit would cost a night's result, and a bundle would still need the originals. The trace cannot tell a fixed path from one that starts at `__file__`, so it would also halt strategies that read only their copy |
| Wrap the C library again | Rejected for the reasons of [snapshots](snapshots.md) |
| A seccomp listener in every session | Rejected for its cost, below |
| **A listener only in the sessions that can need it** | Chosen |

The listener answers an `open` with a descriptor of the copy, and executes `stat`, `access`, `truncate` and `unlink` on the copy. Before a write to a shared file, it replaces the hard link by a copy.
A session has one if its snapshot has a shared data file, or if its text can produce the original path of a data file. The latter is a search for substrings; see `absolute_paths.cpp`.

So no function of the C library is wrapped, but such a session's path lookups are intercepted. Bind mounts would avoid that. They were not built: they need user namespaces, which a chroot and
many containers refuse, so the listener would have to stay beside them.

## What is redirected

| Version | Rule | Outcome |
|---|---|---|
| 4edc6d1 | Reads of files near the code | An edit reached a distant file and every SQLite database without `mode=ro`. A callback's own write refused the resume |
| ce32203 | Reads and writes of all files of up to 8 MiB that the constructor reads and does not change. SQLite's `-wal`, `-shm` and `-journal` follow their database. A listed data directory has its names | Chosen |

A file that the constructor changes stays outside, so a counter in a file still gets `strategy`. So does a distant file that is hidden or readable only by its owner, because a bundle contains the snapshot.
With 64 MiB, each of many scripts would get its own copy of a large file. A cluster now receives a file that several builds have [once](../bugs/cluster/large-builds-aborted-the-launcher.md).

A model wrote 29 strategies with pandas, numpy, SQLite, shelve, pickle, joblib, asyncio and plugins, in a directory with quotes, brackets and accents, and replayed them after deleting the originals.
Four failed at first: a `glob` of an absolute directory, a database behind a link, a pickle in a subdirectory whose class a callback loads, and an import in `exec`. All 29 now pass.

## Cost

Microseconds for one `os.stat` in a callback, as the mean of 5,000, in three alternating backtests on a loaded machine with 32 cores. Other system calls are not reported to the listener.

| Without a listener | With one |
|---|---|
| 1.8, 1.8, 2.1 | 56, 40, 53 |

## Not built

- `readlink` and `rename` use the original. SQLite resolves links itself, so it follows a link that has been changed to another database.
- A listing of a directory with code, with an output of the constructor, with no file of the snapshot, or with more than 1,000 entries uses the original.
- A path whose text the search misses, such as one from a database, gives the original.
- A signal whose handler lacks `SA_RESTART` can interrupt a lookup that waits for the listener, which then fails with `EINTR`. No test covers that.
- A resume takes a callback's own `rename` to an absolute path of the snapshot for an edit, and is refused.
- Nothing replaces the listener where the kernel refuses it. The message names the remedy.
