# Redirecting absolute paths to the snapshot

[Snapshots](snapshots.md) left two gaps. A fixed absolute path led to the original file, so an edit reached running sessions and later replays. A callback could not write a shared file above 8 MiB.

| Option | Outcome |
|---|---|
| Hash the originals in each process, and halt on a change | Rejected without a build. An edit would cost a night's result, and a bundle would still need the originals. The trace cannot tell a fixed path from one that starts at `__file__`, so it would also halt strategies that read only their copy |
| Wrap the C library again | Rejected for the reasons of [snapshots](snapshots.md) |
| A seccomp listener in every session | Rejected for its cost, below |
| **A listener only in the sessions that can need it** | Chosen |

The listener answers a read-only `open` with a descriptor of the copy, and executes `stat` and `access` on the copy. Before a write to a shared file, it replaces the hard link by a copy.
A session has one if its snapshot has a shared data file, or if its text can produce the original path of a data file. The latter is a search for substrings; see `absolute_paths.cpp`.

The data files near code that is not location-dependent are now in the snapshot too, since only an absolute path can reach them. That covers files of up to 8 MiB: with 64 MiB, six scripts that read one file
of 50 MiB exceeded [what a cluster accepts](../bugs/cluster/large-builds-aborted-the-launcher.md). Distant files stay outside unless `files` lists them: they can be credentials, and a bundle contains the snapshot.

## Cost

Microseconds for one `os.stat` in a callback, as the mean of 5,000, in three alternating backtests on a loaded machine with 32 cores. Other system calls are not reported to the listener.

| Without a listener | With one |
|---|---|
| 1.8, 1.8, 2.1 | 56, 40, 53 |

## Not built

- SQLite databases that are opened for writing or have a write-ahead log. SQLite would combine the copy with the original's `-wal`, `-shm` and `-journal`, so those names must be redirected too, also for writes.
- Directories. A listing or a `chdir` by an absolute path uses the original.
- A path whose text the search misses, such as one from a database, gives the original.
- A signal whose handler lacks `SA_RESTART` can interrupt a lookup that waits for the listener, which then fails with `EINTR`. No test covers that.
- A resume takes a callback's own write at an absolute path for an edit, and is refused.
- Nothing replaces the listener where the kernel refuses it. The message names the remedy.
