# Whether a session needs a listener

The aim was that nothing intercepts a session's file calls. That holds for a strategy that finds its files from `__file__`, `$ORIGIN` or the working directory. One with a fixed absolute
path has the listener of [redirected-paths](redirected-paths.md), which also had gaps: `rename`, `readlink` and `chmod` used the original.

A replacement must keep an edit out of running sessions and later replays, keep writes private, leave outside state shared, and work without a privilege.
It must also replay what e8846b8c stored, whose absolute paths need no original.

## Options

The mounts were tried with `unshare -Urm` as user 65534, on Linux 7.3 and ext4. They were not built into Lomond.

| Option | Failing case |
|---|---|
| Only a directory, as in Ray's `working_dir` and [Bazel's sandbox](https://bazel.build/docs/sandboxing), where a known absolute path reaches the host's file | Built by removing the listener. 33 of the 118 tests of snapshots and libraries fail: edits reach sessions and replays, and writes reach the originals |
| The same, and check afterwards that the originals are unchanged | Not built, because it would only find the edit. The outputs since the edit are committed by then, so the night is lost. Bundles and other machines need the originals, and three processes write one database |
| Landlock | It denies and cannot redirect, so the same strategies would fail in their constructors |
| A bind mount of each file | **An editor's `rename` over the original detaches the mount: the session read 9 where its copy had 7.** The strategy's own `rename` and `unlink` give `EBUSY`. A machine that lacks the original has no mount point |
| An overlay on each directory | A counter in another file of that directory became private, so outside state would go undetected. The mount gives `ELOOP` if the output directory is below that directory, and `EINVAL` if another mount is |
| Any mount | `unshare` gives `EPERM` in a chroot, `ENOSPC` with `max_user_namespaces = 0` and `EINVAL` in a process with a thread. Other users' files appear to belong to 65534. 5b9f063 ran strategies without namespaces, and a test requires that |
| **The listener, only where an absolute path can occur** | Chosen. Its failing cases are below |

The guess had been that bind mounts lose only by their privilege. They lose by the edit itself, because most editors save by `rename`.

## Closing the gaps

The listener had a branch for each call that it emulated. It now substitutes the copies' paths in the arguments and executes the same call, with a table of the buffers to copy.
It resolves the snapshot's links itself, component by component, so two links in a row and `..` after a link work. Of the first 22 tests in `test_absolute_paths.py`, 19 failed with e8846b8c.

| Rule | Reason |
|---|---|
| A missing name that extends a file's name, or has its stem and `.tmp`, is private | Three processes would otherwise race for one temporary file of an atomic update |
| A `rename` between file systems is a copy | A name from `mkstemp` is in the original directory |
| A new entry of a listed directory is private | It used to end the redirection of the listing, and refused the resume |
| A data file that is not near the code or below the working directory always needs the listener | The search of the text misses a path in a compressed file |
| A directory that is missing at the start is private | `realpath` examines every ancestor. Testing at each call would revive a directory that the strategy has moved |

## Which strategies get the listener

The search of the text missed a path that a compressed file or an installed package has, so a replay read the edited original in silence. One observed construction cannot help: there, a fixed path and one from `__file__` are the same path.

| Option | Outcome |
|---|---|
| A listener for every strategy with a data file | Not built. It is complete and the smallest, but every such strategy would be intercepted, and be exposed to `EINTR` |
| A listener if an original differs when the process starts | Not built. On a cluster, where the originals are missing, it is the first option |
| A listener if a data file is binary | Not built. It includes every model file, and misses a path from a package |
| Only a second observed construction, from the snapshot | Not built. It does not see callbacks, which the search does |
| **That construction, if nothing else has decided** | Chosen. A distant file, a declared file that the constructor has not read, or a match of the search each make it unnecessary |

The first version (019c74fe) had the result in the build's hash, and each process still searched the text. That changed the names of builds, and repeated the collector's rule for near files.
Version 8 (3fa53db8) stores one flag outside the hash. Strategies that share a build combine their traces, so the flag is set if one of them needs it.

The second construction is the cost. 300 numpy strategies that read a file beside their script took 63.6, 61.1 and 59.5 CPU seconds, and 48.1, 45.7 and 45.5 with c61c2e72, in alternating runs on 8 cores
of a machine with a load average of 125 to 227. That is 50 ms for each. A slow constructor delays the start by its own time once more.

A listener cannot redirect `execve`, but it sees the call first. It compares the original program with the snapshot's, and a script's first line only, because the interpreter opens the path again and gets the copy.
A difference ends the process as an infrastructure error, like a changed package. A halt would seal the session, so restoring the program could not continue it.
At first, the run's last line lacked that message, because the waiting shell printed its own failure after it (a840ca87).

## Cost

Microseconds for one `os.stat` in a callback, as the mean of 5,000, in three alternating backtests on 32 cores with a load average near 40. No predictor ran.

| Without a listener | e8846b8c | With `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` |
|---|---|---|
| 3.8, 3.2, 3.2 | 225, 142, 113 | 15.8, 16.8, 16.1 |

That flag of Linux 6.6 runs the listener on the caller's core, so the gain grows with the load. The last column includes the other changes.

## Not built

- `execve`, `chdir` and `O_PATH` use the original: a listener cannot execute them for the caller. An edit between the comparison and the `execve` goes unnoticed.
- A callback gets the original if it reads a file that the constructor has read from its own location, by an absolute path that neither code, parameters nor data files of up to 1 MiB spell.
- A signal without `SA_RESTART` can fail a lookup with `EINTR`. Before Linux 5.19, one with it can repeat a `rename`.
- A listing of a directory with code, with an output of the constructor or with more than 1,000 entries uses the original.
