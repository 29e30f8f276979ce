# The promises, checked after the redesigns

A model that wrote none of the redesigns since release 5b9f063 listed the promises of the manual, and checked recorded runs against them. It then wrote three of the fixes below itself, and nobody else has reviewed those.
Everything ran on one 32-core machine that other work loaded, so this entry has no timings.

## Method

Four C++ strategies use the whole API at random on a tape of 10,000 to 20,000 messages. Each of their processes records its callbacks and commands outside the journal. A run without faults is checked against Python models
of matching, valuation and the API. The run with faults must give the same records, exports, totals, verdicts and status, with no gap or changed callback between a session's processes. On the wall clock, `live` is checked against the models instead.

| Load | Faults |
|---|---|
| Processes: one machine, or 4 to 6 network namespaces | 12 per run: kills, pauses, power losses, cuts and packet faults. A resume draws other node counts, slices and batches |
| Machines: 12 network namespaces of one core, 8 of them in the first cluster file, `failure_timeout = "2s"` | Up to five of the steps below. The lost disks return after each |

| Step | Variants |
|---|---|
| A machine leaves and another joins | By SIGTERM or an edit. Meanwhile the source, the successor or the controller is cut off, loses power or loses processes, or a group is lost |
| A group loses one, two or three machines | At once or in turn; cut off, powered off or erased; with a survivor that lags; without a launcher; as the run ends |
| A replica pauses, so that streams move | Hosts are killed meanwhile |
| A resume | After a stop, a kill or a power loss; without one or two machines; with other slices; after a rebuild that the output directory has missed |

The second load also has a Python strategy whose data files are edited during the run, and in some runs a nondeterministic one. An export between steps must be a prefix of the result.
After the run, exports are compared again, without one machine unless the last step lost a group, and after `collect`.

## Defects

| Defect | Found by | Fix |
|---|---|---|
| With multicast, a rebuild of the feed's group halted `live` sessions with cause `adapter`. The coordinator's window moved back, behind what the surviving engines held | The second load | cca2f56 |
| [A verdict described sessions that had been lost](../bugs/verdicts/verdict-preceded-recomputation.md) | Reading the launcher | c51bdf6 |
| [`verify` called a recomputed run damaged](../bugs/journal/lost-attempt-failed-verify.md) | The second load | cd3a474 |
| With `--feed-from`, later batches lacked their instruments, and still got `identical` | Reading the sequencer | b6e7b71, which its author had found first |
| [A run hung after two rebuilds of one group](../bugs/journal/replica-returned-to-lost-attempt.md) | The second load | 65bcf5c |

## Runs that passed

| Commit | Processes | Machines | Other checks |
|---|---|---|---|
| e19ef55 | 6 | 38 | |
| 684bbd5 | | 35 | Followers that throw, crash, exit, hang or are killed, in the constructor or a callback, halt nothing (10 runs). A rebuild with a deleted or changed tape gives status 2 |
| cd3a474 | 16 | 25 | The feed's group lost on 13 machines with 3 M messages, also with kills and SIGTERM during the recomputation (8 runs). 39 power losses on ext4. Relay takeovers. `serve` under faults, locally and on machines |
| a22e469 | | | Three more runs of `serve` on machines. All 158 regression scripts of earlier releases |
| 4b7cc9c | 8 | 11 | 157 of the scripts; see below |
| f6c1060 | 8 | 11 | All 158 scripts. A twelfth run on machines hung, which is the last defect above |
| 65bcf5c, with all fixes | 1 | 2 | All 158 scripts. Six more runs on machines, with the seed that had hung, passed before its last rebase |

These failures were errors of the check. It was corrected for the first two:

- It erased or switched off all three copies of a finished run (3 runs), and gave the Python strategy another start time than the reference on the wall clock (11 runs).
- It expected `strategy` where every nondeterministic order was refused before it was sent, and `environment` where only the clock offset differed and no output did (1 run each). Release 5b9f063 also gives `identical` there.
- It expected a resume after three of eight machines were erased, which the manual's majority rule refuses (1 run).
- The script `failed_launch_forgets_moves` failed once. It counts exported reports after a power loss, but the last one that `live` has received is saved only in a forecast, which no export shows. It thus passes only if `sim`
  has kept up. With `sim` held back, this build and release 5b9f063 both export 29 of 30.

## Planted faults

| Planted bug | Result |
|---|---|
| `fill_twice`, `wrong_fill_price`, `skip_followed_record`, `commit_on_one_acknowledgement` | Each fails the first load. The second shares its checker |
| `keep_stale_checkpoint` (2 runs), `append_before_link_commit`, `hand_over_before_verification` (1 each) | **Not detected** by the second load. They need a fault within a narrow interval, so only the simulations cover them |

The other checks of the table were not tried with planted faults again.

## Not covered

- Separate machines, a full night, more than 13 machines, real tapes, and disks that fill during a run, apart from the regression scripts.
- OUCH 5.0, `import`, `portfolio`, `sweep`, `compute_delay`, other Python interpreters, and more than four batches.
- Moves that balancing starts. Handovers followed SIGTERM or an edit.

## Limits that the check met

- Three lost machines of eight often hold most voters and half of the replicas. The run then ends with status 3, and resumes when they return. Its message does not offer `--abandon-disk`, which such a run accepts.
- Nothing recomputes a run that has finished. If it then loses all three disks of a group before `collect`, `verify` reports the damage.
- By reading only: a session's checkpoint is matched to its stream by the record count. After two rebuilds, a lagging survivor could restore a checkpoint of the first attempt. A digest, as audits have, would exclude that.
