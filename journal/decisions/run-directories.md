# What a run's directory can be trusted to say

## A replica of another run

One directory restored from the wrong night overrode two intact replicas: its epochs were later, and a sealed log with the greatest position counts as committed.

| Option | Outcome |
|---|---|
| The run's ID in every frame | Also catches a single swapped file, but changes the frame format and the write path. Not built |
| A file with the ID as its content | Truncating all three replicas would make the journal unreadable, where a reader now names the first lost record. Not built |
| **A file with the ID and the group in its name** | Chosen. The replica's index is omitted, so a directory can still be repaired with a copy of its peer |
| Majority by first committed epoch | Needs no stored data, but all three replies. Kept for local runs of earlier releases |

A replica refuses a foreign directory instead of setting it aside: two foreign directories would otherwise become two empty disks, which can lose commits.
A `segments` file that is swapped alone is found only by `verify`.

`verify` on a cluster could have fetched all three copies. Instead, each server verifies its own hash chain and returns the last digest. Records travel only if no copy is whole.

## Finished and stopped runs

`status.bin` is not flushed, so it cannot decide whether a result is final; `run.is_final` in the summary does. A stopped run evaluates no unfinished strategy, because that
can take as long as the sessions did, and a scheduler kills a job soon after SIGTERM. `--timeout` is a timer that raises SIGTERM, so both take one path.

A missing `--previous` directory could be a typing error, but it is also what a night leaves that was refused at its start. Refusing it cancels every later night, so it is a warning.

## Replicas without an output directory

Machines cannot tell whose a `run-ID` directory is, and a stored path cannot tell a deleted output directory from one that was moved to be kept. A hard link in the parent directory
can: its link count falls to 1 only on deletion. It also names the cluster file, and stays until every machine has answered. A move to another file system still looks like a deletion.

## The cost of a verdict on a cluster

`bench/namespace_night.py --workers 4 --journals 6 --mtu 60000 --scale 0.002 --seed 3 --no-kills` on 4 shared cores spent 5 to 7 s outside the sessions. Each row adds to the one above.
CPU times are from single runs under `perf`, and the machine had other load.

| Change | CPU seconds of the 300 tasks | Connections | Requests | Seconds outside the sessions |
|---|---|---|---|---|
| None | 17.7 | 10,000-10,400 | 55,000 | 4.7, 6.0, 7.3 |
| Ask one replica first; no rescan for a sealed stream | | 7,400-7,700 | 35,000 | 5.7, 5.9 |
| The launcher checks the feed on a bulk thread, and tasks use the result if it is ready | | 7,600-8,100 | 36,000 | 5.7, 6.2 |
| Tasks wait for that check, and inherit the hash of the executable | 5.7 | 3,000 | 22,500 | 3.1 |
| At most four tasks per core | 4.8 | 1,800 | 20,800 | 3.2 |

The third row was a wrong guess: the check had not finished when the tasks started. The last gained no time and was dropped. The program instead checks the feed
while the first tasks run; that combination was not measured here. On one machine with 3 cores, the launcher takes 0.1 s before it starts the nodes, and all 300 verdicts of
a 0.5% night take 4 CPU seconds with a flat profile.
