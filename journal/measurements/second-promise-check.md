# The promises, checked after the lone survivor, the control relays and the packed feed

A model that wrote none of the product checked the changes since 4edc6d1. It wrote the two fixes below itself. Everything ran on one 32-core machine, whose load average from other work was 40 to 450, so this entry has no timings.

## The three planted bugs that the last check missed

[Random schedules](promise-check-after-redesign.md) do not hit an interval of a millisecond. `tests/promises/test_narrow_intervals.py` widens each interval on the real program instead.

| Bug | Scenario | Attempts that failed |
|---|---|---|
| `append_before_link_commit` | One replica is paused, and another has a slow disk and runs for 5 ms at a time, so the test sees the disks between any two commits | A local run moves no stream |
| `hand_over_before_verification` | The strategy notices that it has waited as a follower, stalls, and then diverges | A follower that starts while its source is still at the first events diverges too early |
| `match_checkpoint_by_count`, which replaced `keep_stale_checkpoint` | Sessions move to another group than their checkpoints, and each group is rolled back in turn | Other `checkpoint_slices` do not shift the records, so the stale checkpoint was valid. A prediction does. One version "caught" the bug only because its readers were of another build |

The last check also never read a disk while machines changed. `bench/fault_soak.py --machines N` now pauses all replicas about twice per fault, and requires each delivered input on two machines.
`tests/promises/test_served_rebuild.py` records outside clients during a rebuild, and fails with `serve_without_rebuild_marker`.
One machine's replicas pause 100 ms after the others, so random runs now also catch `commit_on_one_acknowledgement` and `acknowledge_before_flush`, in 4 of 4.

## Defects

| Defect | Fix |
|---|---|
| Bundles contained credentials that release 5b9f063 left out: a key with mode 0600 below the code's parent directory or at a relative path, `.env`, mode 0640, a directory with mode 0700, and `~/.netrc` as a link. 11 of 19 cases were new | 71029577. A file with mode 0644 and an ordinary name is still included, and so is any file near location-dependent code, as in the release |
| A strategy's periodic thread slept for 400 days once the destructor had the real clock, so each replay ended after `callback_timeout` | 65b306db |
| A local run of a truncated tape crashed | 879d4cbc, whose author had found it first |
| A wall-clock run that stopped during a rebuild could not resume | 1b78a588, likewise |

## The shifted clock, as a user

| Python strategies | Result |
|---|---|
| 44 with pools, timers, semaphores, asyncio, SQLite, logging handlers, pandas, a TLS handshake, expiry checks that raise, and file times | None crashed. 37 are `identical`, and one was an error of the test. Six get `strategy`, because an output or a check depends on the time: an expiry in `check_invariant`, or the age of a directory, of the script or of a descriptor. The report's advice now names the shift |
| 24 with a seed from the date or time | 19 get `strategy`. The others are within the documented limit: SQLite, `shutil.copyfile`, `numpy.loadtxt`, `rmdir`, and pandas if a statement precedes its import, because that import starts a process |

## Replaced tests

| Test | Planted fault | Result |
|---|---|---|
| The raw reading of the clock, formerly an expected failure | The system call returns the real time | Fails |
| Failures under the shifted clock | No restart after an exception, a crash or an exit; no end of the shift at a file's age | Each fails. A crash has two defences, and both had to go |
| A crash in Lomond's `dup3` | The strategy is blamed | Fails |
| Databases and writes at absolute paths; the edit during a run, with an absolute path | No redirection; none for writes | All 15 cases fail |
| The restarted host of a trailing window | None was built. Without its kill, the test passes too, with 145 reloads instead of 161 | It only excludes that the host takes the whole rest from the journal. The earlier version had the same bound |
| Two machines return with empty disks | | Its new assertion repeated its wait. It now requires that nothing is recomputed |
| The replica policy, the state store and the lost sequencer | None; read only | Each asserts exact sets or messages for the new rule, and keeps a case for the old outcome |
| The order of sessions' turns | None; read only | Three tests assert the exact order of the new rule. No result depends on it |
| The gateway drops a report of a predicted order | | It no longer requires the same event as without a prediction, because exchanges are batched. It compares every input before the halt instead |

## New commands on nine namespace machines

| Subject | Result |
|---|---|
| `import` of 3,621 orders, then a run on its cleaned tape with its timed delays, `compute_delay`, firm limits and `--machines 5` | Five machines are used. Sessions and `portfolio --json` equal those of a local run. `diff --orders`, positions and `replay --until` work |
| `sweep` of three tapes, one truncated, while a machine is lost | `strategies` equals that of a local sweep. `sweep` has no `--machines` of its own, and passes one to each run |
| OUCH 5.0, while the gateway's machine is lost | All 101 messages repeat byte for byte, and resent orders have no effect |
| The pages of these runs in Chromium, with clicks | No script error, and the figures equal the commands' |
| Seven machines get SIGTERM in turn after a run | Exports, `verify` and `collect` work throughout |

## Runs

| Load | Commits | Runs | Result |
|---|---|---|---|
| The last check's machine load, with handovers, rebuilds and resumes, on both clocks | 16d9ef2 to e56b3399 | 81 | Two wall-clock runs met the interrupted rebuild. One halted a session as documented, which the check has learned since |
| Its process load | 8074df69 | 30 | Pass |
| `fault_soak.py --machines 8` | 8074df69, d6ba59b0 | 39, with 405 disk checks | Pass |
| The same with 70 machines, which lose their controller and a tenth twice | d6ba59b0 | 4 | Pass |
| `fault_soak.py --predict`, both sources | d6ba59b0 | 16 | Pass |
| Outside clients, each run with two rebuilds and a second fault | d6ba59b0, 66678e2a | 27 | Sessions halt, with the reason, only if their gateway is lost, or replaced after a pause, before it has confirmed the survivor |
| 6 M messages and 24 strategies on 20 machines, 12 faults each | d6ba59b0 | 4 | Equal exports |
| Secondary instances for every session, before their [removal](../decisions/secondary-instance.md) | A draft of 6f34b063 | 23, with 8,800 early saves and 7 adopted proposals | Pass. `answer_secondary_without_notice` fails one of two runs |
| 24 tapes with extreme values in every field, and both real samples | d6ba59b0 | 26 | The exported feed equals the tape, apart from tracking numbers |
| Runs and bundles of 5b9f063 and 4edc6d1: both clocks, predictors, backtests and stopped runs | d6ba59b0 | 209 commands | Output and status equal those of the program that stored them |
| `verdict_task_waits_on_large_packet_cut` | 16d9ef2 | 10 in a row | Pass |

All 185 regression scripts ran on 68e6f6ab. `truncated_copy_passes_verify` failed once in its set-up, which needs one order of a parallel copy within 200 attempts, and passed two reruns on e56b3399.

On 80adf3f1, 8 more runs of the machine load, 10 of the process load, 13 of the soak with 8 or 40 machines, 7 with outside clients and the 209 commands passed. So did 184 of the 185 scripts.
`worker_exceeds_4_gib` reached its timeout of 280 s beside that load, within its memory limit. Repeated side by side, it passed in about 260 s on both this commit and 68e6f6ab.

## Not covered

- Separate machines, a full night, and more than 73 machines.
- Pacing and balancing were not forced. They could act only in the four runs with 6 M messages, and on machines that the soak slows down.
- Hosts that move for lack of memory, zones, and disks that fill, apart from the regression scripts.
- The disks of wall-clock runs on changing machines, and the records of a wall-clock session that has halted.
- The shifted clock with C++ strategies beyond the existing tests, and with other interpreters.
- Real captures for `import`.
