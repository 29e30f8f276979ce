# Forking workers from a template

Every worker was executed separately. The program was linked with `-no-pie`, so that hundreds of processes on one core shared its branch predictor. That gave up
address randomization in every node, including those that outside clients reach. `vfork` also copies the host's descriptor table, which has several entries per
worker, so starting n workers cost n^2: closing those copies took 3% of a run with 1,000 strategies.

All figures are from three cores of a 32-core virtual machine that was shared with builds.

## Each change by itself

`bench/night.py --scale 0.001 --strategies 100 --engines 4 --no-kills --seed 8`, with variants of e106e2d in three alternating rounds:

| Workers | Code address | CPU seconds of the run | Of `sim` and `live` workers | Start, s |
|---|---|---|---|---|
| Executed | Fixed | 13.4, 13.6, 14.6 | 2.68, 2.67, 2.89 | 1.0-1.1 |
| Executed | Random | 14.5, 14.1, 15.1 | 3.18, 3.09, 3.28 | 1.0-1.4 |
| Forked | Fixed | 12.1, 12.5, 12.8 | 2.28, 2.31, 2.43 | 0.5-0.6 |
| **Forked** | **Random** | 12.3, 12.6, 13.1 | 2.32, 2.33, 2.46 | 0.4-0.6 |

Randomization costs executed workers 14-19%, and forked ones 1-2%. Each path has its own template, so a strategy that depends on addresses still diverges.

## Making the host the parent

The host needs each worker's exit status, and its death must kill them.

| Option | Outcome |
|---|---|
| The template stays the parent and forwards exits | Rejected. Losing it would lose every worker |
| `clone(CLONE_PARENT)` | Rejected. It bypasses glibc, which then keeps the template's thread id |
| A double fork while the host is a subreaper | Chosen. One intermediate process forks up to 128 workers, which wait until the host passes their descriptors |

A template that had started Python would save each Python worker the interpreter's start. It was not built: the interpreter's free lists would then escape the heap fill.

## Work that grew with the square of the strategy count

Each worker woke its host for each slice, and the host then read every worker's page. It now reads only that worker's, unless it was the slowest. Periodic passes over all sessions
are quadratic too, because more sessions make a run longer. The limit check now reads memory only after a process has run, and the interval of the counter reports grows with the session count.

With `--scale 0.0002 --seed 7`, one run each. The last row includes other changes of the same day.

| Build | 100 strategies | 1,000 strategies | Ratio | Start with 1,000 | A worker's anonymous memory (median PSS) |
|---|---|---|---|---|---|
| 25c739a | 6.7 CPU s | 71.7 | 10.8 | 9.5 s | 332 KiB |
| With the template | 5.8 | 62.1 | 10.8 | 3.9 s | |
| b48eff0 | 5.2 | 48.7 | 9.3 | 2.7 s | 170 KiB |

The guess that the template would lower the ratio was wrong. It removes a cost per worker, which both sizes have in proportion.
