# The promises, checked after early turns, late commits and unseen rebuilds

A model that wrote none of the product checked the changes since e8846b8c. It found no loss and no wrong answer.
Local runs shared a 32-core machine whose load average was up to 230, so this entry has no timings. *The final program* is that of aafa7922.

## No input before two flushes

Earlier checks paused the replicas, which rarely falls between an acknowledgement and its write. They also used the storage that imitates a power loss.
`tests/promises/delayed_writes.py` instead has strace hold each `pwrite64` of the ordinary storage before the kernel starts it, while all other threads run. The logs' descriptors must have `O_DSYNC`, and every delivered input must be in two replicas' files.

| Load | Result | Planted bugs that fail it |
|---|---|---|
| 4 strategies, in `test_durability.py` | Pass | `acknowledge_before_blocking_write`; `deliver_unsaved_report`, for the reports that now commit only when due |
| 33 strategies on a quiet 8-core machine at 576ab1b7, with two or three replicas held: 7 holds in 4 runs. A temporary counter showed 21,000 to 24,000 early turns in each of the three without predictors | Pass | The first of those, and `commit_on_one_acknowledgement`, each at the first hold |
| The soak's step `hold_writes`, on namespace machines | Pass | None was tried |

## Separate machines

Eleven virtual machines had their data directories on disks that drop unflushed writes at a power loss. The recordings were on other disks.
After each power loss of all machines, the recordings were compared with what the disks had kept. The finished runs got the whole check, against a local run without faults.

| Runs | Commit | Faults | Result |
|---|---|---|---|
| 9 recording strategies: virtual time, predictors, wall clock | Shortly after 905d5540 | Two power losses of all; others of one and of two machines; a resumption without two; one machine with 8 ms of delay and 1% loss | Pass |
| The same | The final program | Three power losses of all, and one of two machines | Pass |
| `acknowledge_before_flush`, beside both | | The same | Fails all 5 disk checks. Its finished runs pass, because the lost records are computed again |
| The same three, the virtual ones with replicas' writes delayed by 6 or 30 ms | 576ab1b7 | The slow link; one power loss, late | Pass, with 12 handovers and 1,427 paced slices |
| A night of 32 M messages and 50 strategies, with and without predictors | 52af7e90 | Two machines of the feed's group; then all; then those two for good | The export hashes and verdict counts of e8846b8c on one machine |

After the loss of two machines of the feed's group, those nights stood still for at least 10 s, and had three copies again after 16 to 18 s, whether or not the machines returned.

## The soak

New steps force what the [last check](second-promise-check.md) left to chance: `slow_down_disks` for pacing and balancing, `exhaust_memory`, `resume_from_copies` and `lose_group_unseen`.
The soak counts each effect. That exposed two steps that at first did nothing: with 2 GiB, no host was worth moving, and after the launcher's death no replica was listed.
Most of its runs, and all on the final program, also had to give the bytes of e8846b8c.

| Load | Before the final program | On it |
|---|---|---|
| One machine: kills, pauses, power losses; both clocks, with and without predictions | 240 | 100, and 3 with 65 strategies |
| 8 namespace machines | 45, of which 14 had predictors | 27, of which 8 had predictors, with 39 handovers, 10 moves for memory, 14 rebuilds and 3,400 paced slices |
| 40 namespace machines | | 1 |
| Outside clients, with two rebuilds | 2 | 2 |
| The [earlier machine load](promise-check-after-redesign.md), with exports between its steps | 4 | |
| A sweep of 2 days and 3 seeds on 13 machines, which loses the first seed's feed group and two further machines | 3, equal to local sweeps | |
| 16 Python strategies that replace, reduce and cancel, of which 14 throw or abort: e8846b8c, two slice sizes, predictors and a backtest | 2, with equal exports | |

All passed. Two further runs failed in their set-up, because two soaks had drawn the same first seed and so shared directories; seeds now differ by the millisecond.
A planted bug that takes a partly filled order for final, and so delays its cancel, fails the soak.

| Other checks of the final program | Result |
|---|---|
| Runs and bundles of 5b9f063 and e8846b8c | 209 commands give the output and status of the program that stored them |
| `bench/night.py --scale 0.002 --seed 77 --hashes` | 861520a118dcebcb, as with e8846b8c |
| The 185 regression scripts | 182 passed. `unreadable_replica`, `sparse_tape_memory` and `worker_exceeds_4_gib` reached their timeouts at a load average above 100. They then passed there, and on a quiet 8-core machine in 7, 10 and 95 s. Side by side under load, the first took 118 s, and 123 s with e8846b8c |

41bd1a9f then changed how a machine divides its cores. On it, only these were repeated, and passed: the hashes of the night, `test_durability.py`, and 12 runs of the soak, two of them with 65 strategies.

## Tests

| Test | Finding |
|---|---|
| The restarted host of a trailing window | It now requires that the slice of the hold arrives again after the kill, with multicast and unicast. Both fail with `take_undelivered_feed_from_journal`, which skips 12 slices |
| The diverging follower, which failed under load | An error of the test. 20 s after SIGTERM the session is moved by force, and rightly halts. Slow disks reproduce that with e8846b8c too. The machine now leaves by an edit |
| Two overwritten logs, an expected failure that passed under load | With stuttering replicas, the reader reports an uncertain end in 4 of 120 attempts, probably because the logs' frames differ. The test now needs a report in 5 of 5 |
| `host_omits_fill`, which got `environment` at 929614ad | The planted bug never acted: the reports equal those of a run without it |
| One machine commits nothing | Still fails if two replicas on one machine count as a quorum |
| A late rebalancing | It no longer bounded the moves of other sessions. Each may now move once. Neighbors do move within the first 10 s, by the new rule |
| The balancer's unit tests | They ask for one session's move, where they took the first move. A simulation asserts the exact set |
| The sweep on parts of a cluster | It has two seeds instead of two days. Only the runs above cover several days there |
| The unseen rebuild, moved replicas in the simulations, oversized builds, forecast sizes, reserved machines, and the wait for a served tape | Read only. Each asserts the new rule exactly, and the first two are stricter than before |

## Not covered

- Partitions between separate machines, multicast there, more than 43 machines, and a full night.
- A disk that ignores `O_DSYNC`. The virtual disks keep every direct write, so only the descriptors' flags show that a log is flushed.
- Holding the flush of a segment file. Only the power losses cover that.
- Early turns after 805959fb narrowed their condition, and on more than 8 cores.
- Invariants 2 and 11 by record, beyond the restarted host and the existing planted bugs. Their changes were read.
- Moves for real lack of memory: the soak edits an imitated cgroup. Zones, full disks, and the snapshots' redirections, apart from the regression scripts.
- Outside clients on separate machines, and a machine that is late at the start, which happened once by chance.
