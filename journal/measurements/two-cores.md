# The tests on two cores

The tests must pass on 2 cores, and CI had run only on 32. At 5da1041f, every C++ and Python test of the release build passed on a pair of cores.

## Method

The tests were divided round-robin into 10 shards, and each shard ran once under `taskset` on its own pair of a 32-core VM. As in `make test` on 2 cores, `ctest --parallel 2` and
`pytest -n 2` started together, with `CI=true` and the real tapes. The shards shared one disk and 125 GB of memory, and other jobs were not kept off their cores. The load average was 60 to 145.
Four pairs also ran the repetitions below for a part of the time, and a sanitizer build ran at niceness 19 for about a minute.

| Suite | Result | Shortest and longest shard, s | Sum of the shards, s |
|---|---|---|---|
| `ctest` | 214 passed | 7; 58 | 225 |
| `pytest` | 1,446 passed, 17 expected failures, none skipped | 418; 600 | 4,742 |

The sum, 79 minutes, only estimates a run on one pair: it includes the other load, and each shard repeats the collection and the shared fixtures. The longest test took 154 s.

`make sanitize` passed on one pair at 28189c3f, in 37 minutes with its builds, which a warm compiler cache shortened. Other jobs used that pair too.

**Not run on 2 cores:** a cold build, lint, `make test` as one command, and the changes below. So no test ran beside the clang stages' compilers for long.
Memory was not limited, and `taskset` does not hide the other cores from a program that counts them without its affinity mask.

## Three earlier failures

### A saturated stage kept one core

`CorePolicyTest.MeetsChangingDemandsOnAnyCoreCountAndThenMovesNoCore` failed at seed 130, outside its default 100. On 6 cores, the venue needed 1.22 and had 1, while the commit stage
needed 1.54 and had 3. A measured load cannot exceed the stage's cores, so the venue's share stayed within the hysteresis. Also, a stage could take cores only from bulk work, which had its last one.

Now a saturated stage takes a core from any stage that this does not saturate, if its share is large enough to keep that core. Phases with an unmet demand, in 20,000 seeds of 4 phases:

| Machines | Before | After |
|---|---|---|
| 5 cores or more | 72 | 3 |
| Fewer, on which the scheduler does not run | 34 | 32 |

The 3 have 5 cores, and no stage there can give one up: it would saturate, or lose its only core. So the test still fails at other seeds, first at 192, which has 4 cores. Seed 6538, also with 4, moves a core late before and after the change.
`SaturatedStageTakesAnotherStagesSpareCoreAndKeepsIt` fails without the change. Only the simulated machine shows the gain; no night was timed.
**Not built:** moving a nearly idle stage to the cores of bulk work, which may resolve the rest.

### A replica ended during `PausedReplicaStallsNobodyAndCatchesUpAfterWriterExits`

It failed once, at a load average of 200, with `journal-1 lacks records of stream 1 from index 0`, and then hung. One replica's process had ended, reportedly with status 1. It failed again later, and then printed that the paused replica had died of SIGHUP.

- The directory of that run had no `error` file, so the replica reported no exception. Its last write preceded its pause, and its peers went on committing.
- The disassembly of the release build shows no call of an exit function with status 1 in a replica's code. A raw wait status of 1 means SIGHUP, and ASan also exits with 1. The run's output was not found.
- SIGHUP to the paused replica gives the same message. The sender is outside Lomond: that test run was in the background of a shell that ended at about that time. A script with only two sleeping children, started likewise, also lost its stopped child to SIGHUP and kept the running one.
- It passed 115 times with four copies beside a shard on one pair, 38 times with ASan and UBSan, and 18 times within the whole test program.

The hang was the test's. Its assertion ended only a helper, so it paused a second replica, and `open_sink` correctly waited for a quorum. It now ends at the first failure, and prints the status of each replica that has ended.

### `test_outage_of_all_journal_machines_abandons_no_disk`

It had failed 3 of 4 times before a989eae0, which keeps a silent disk while its peers may share the outage. It now passed 12 of 12 times, with three copies beside a shard on one pair.
