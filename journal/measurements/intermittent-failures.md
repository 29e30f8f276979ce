# Intermittent test failures

CI failed at ff1ff29 on a race that appears in 1 of 200 runs. The suite had run only a few times, so other rare failures were likely,
and each could be a fault of the system. Repeating the suite found one more fault of the system and five races in tests.

## Method

One VM of 32 cores was divided into 16 pairs with `taskset`. Each copy of the tests had its own network namespace. The pairs had different
loads: other tests, busy loops at niceness 0 or 19, and a writer that flushed 64 MiB at a time. *Stalls* stopped one random thread of a
test or node at a time with `ptrace`, for 5 ms to 1.5 s.

| Tests | Code | Conditions | Runs | Intermittent failures |
|---|---|---|---|---|
| C++ tests, mostly one per process; release, ASan and TSan | ff1ff29 | Loads or stalls | 42,100 | 13, all `open_sink` |
| The same | After the `open_sink` fix | Loads, stalls or a slow disk | 42,737 | 0 |
| All of pytest | ff1ff29 | Loads | 36 | 3: Wireshark twice, `callback_timeout` once |
| Single files or tests of pytest | Before the last fixes | Stalls, or 4 to 8 busy loops | 883 | 3: Wireshark once, the machine tests twice |
| Single files or tests of pytest | After their fixes | Stalls or loads | 173 | 0 |
| All of pytest | a48afe4 and 70a8d44 | Loads or idle | 15 | 0 |
| All of pytest | c8147b8 | A slow disk (24 ms per flush in one sample) for the first 90% of the tests | 8 | 0 |

The median test of the replicated journal, the relay, channels and the live feed ran 412 times per build, and that of the sequencer or tape
reader about 135 times. `PausedReplicaStallsNobodyAndCatchesUpAfterWriterExits` ran 32 to 247 times per build, and the seeded simulations
2 to 18 times. The table omits the type checker's test, which failed in the early runs because the VM lacked mypy.

## Faults of the system

### `open_sink` returned before it had fenced (1c22d7e)

`CommitRelayTest.RestartedWriterContinuesUntilAnotherFencesIt` failed in 3 of 600 runs, and in 10 of 525 under load. The earlier writer
could commit after `open_sink` had returned. It now waits for the fence.

### Load halted a strategy as hung (78791d5)

`test_failing_strategies_halt_alone` failed in 1 of 36 runs. The callback that floods orders needs about 1 s of CPU time. It exceeded the
5 s `callback_timeout` twice on each of two paths, although all `live` workers together used 2.2 s of CPU time. A correct strategy with a
long callback would have been sealed as hung in the same way, so load could change a verdict.

| Option | Result |
|---|---|
| A longer timeout in the test | Hides the fault |
| Count only CPU time | Never detects a callback that sleeps or deadlocks |
| Subtract the run-queue time of `/proc/PID/schedstat` | Built first, and passed the tests. The kernel adds a wait only when it ends, so one long wait still counts. It also needs a kernel option |
| Charge a runnable thread its CPU time, and any other the whole interval | Chosen |

The cost is that an endless loop on a busy machine is halted later. `test_callback_that_waits_for_a_core_has_not_hung` fails without the
fix. The diff's simulations had a copy of the faulty logic, and now use the same `HangDetector`.

### A replica that was stopped before its first stream

`test_stopped_run_reports_what_has_finished_and_serves_as_the_previous_run` sometimes waited for an early verdict until its timeout. A replica that shuts down writes a manifest with an index,
which readers take for the whole journal. A restart replaced that manifest only if the replica had a stream. So after `--timeout 1ms` and a resume, readers saw no session until the next checkpoint.
A restart now replaces any manifest. **Wrong guess:** that a local follower never sealed; the evidence was that `diff` found no session in the copied directory.

## Races in tests

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `test_decodes_a_run_without_a_malformed_packet` | 2 of 36 suite runs | Its SIGSTOP reached the launcher after the nodes had started, so the capture missed the login | f361eb8: the capture starts before the run |
| The same | 1 of 3 with stalls | dumpcap discards buffered packets on SIGTERM; here the whole feed | f361eb8: it ends after a marker |
| `test_work_of_lost_machines_moves_to_spares`, `test_kernel_loss_and_a_partition_change_no_byte` | 1 of 50 each, both with stalls | The run finished before the test injected its fault | 317bb1c: a strategy blocks until then |
| `test_interrupted_run_leaves_no_process_and_resumes` | Only with an inserted delay | It required 26 processes, and 23 remain when `sim` has finished | a48afe4: it requires those 23 by name |
| `test_client_that_stops_reading_affects_no_other` | 2 of 5 with 32 busy loops, 0 of 34 with 8 | The client sent nothing for 15 s, and the gateway disconnected it | 70a8d44: it sends heartbeats |

The last took three attempts. Heartbeats only while reading failed in 3 of 3 runs, and also while waiting in 2 of 10, because encoding
400,000 orders can take 15 s too. The final version passed 11 of 11.

## An agent that was silent for 2 s

`test_broken_link_excludes_one_of_its_machines[reject]` failed once on 2 cores, beside clang-tidy and the journal's unit tests. The run ended, and one machine of the link was excluded,
but with the reason `it does not answer`. Its agent answered again about 2 s later. **The cause is unknown.** That agent writes no file then; it did read `/proc/net/tcp` in its loop ([since moved](../bugs/deployment/two-tests-failed-by-chance.md)).
The test is unchanged. It did not fail in 24 attempts to reproduce this, four at a time.

## Remaining dependence on speed

Neither failed in any run.

- `test_finished_sessions_are_verified_exported_and_compared` must log in and trade within a tape of 4 s.
- `test_real_tapes_give_verdicts` took 285 to 352 s of its 600 s timeout on the slow disk.
