# Open limits

A model that wrote none of this code compared each stated limit with the brief and the code. A fix below is an untried
proposal unless it links to an attempt. The README lists further limits, whose bug files give their reasons.

## Reproduced faults

Each test but the first is in `tests/known_issues/`. Each states the correct behaviour, and is expected to fail. A failure of its set-up is a real failure.
`pytest --runxfail tests/known_issues` shows the symptoms. A test that can pass by chance under load is not strict.

| Fault | Test | Most promising fix |
|---|---|---|
| A staged record is lost with its machine | `test_halt_after_a_predicted_restart_exports_the_fills_of_the_failed_machine` | Only a commit before each input, which forecasts and predictions exist to avoid. See [the bug](bugs/strategy-process/predicted-restart-replaces-fills.md) |
| Two overwritten logs lose a commit silently | `test_commit_that_two_logs_have_lost_is_reported` | [No evidence of that commit remains](bugs/journal/group-recovered-without-evidence.md) |
| Only `export` reads a halted session's commits on disks that return | `test_bundle_of_a_halted_session_has_the_messages_on_disks_that_return` | [Suspend the session, and continue it from those disks](bugs/journal/returned-disks-were-not-read.md) |
| Several altered feed events get a range | `test_first_of_many_altered_feed_events_is_named` | A saved hash for each event, which is the cost that [digests](decisions/feed-by-reference.md) avoid. See [the bug](bugs/verdicts/misdelivered-event-got-a-range.md) |
| On the wall clock, a report that an adapter delays gets `environment` | `test_report_that_the_host_delays_on_the_wall_clock_is_blamed_on_the_adapter` | None: the same delay from the network or the scheduler gives the same journal, so `adapter` would be wrong for that run. A second stamp at the socket would show where the time went |
| An exception after a caught allocation failure gets `incomplete` | `test_exception_after_a_caught_allocation_failure_is_a_divergence` | [None: it can be that failure's consequence](bugs/strategy-process/caught-allocation-failure-hid-a-divergence.md) |
| The command that reproduces a random strategy's divergence can match by chance | `test_reproducing_command_repeats_the_divergence_of_a_random_strategy` | None while a strategy can read randomness that Lomond does not record. The verdict and its event are right |
| A truncated packet at a gap that another channel fills is taken for that copy | `test_truncated_last_packet_at_a_gap_that_another_channel_fills_is_reported` | [None: the capture can equal a complete one](bugs/tape/truncated-header-before-late-packets.md) |
| An order that arrives after the seal has no report | `test_order_that_arrives_after_the_seal_is_rejected` | [None: the venue has to end](bugs/venue/orders-unanswered-at-the-seal.md). The order has no effect |
| After a crash, two intact replicas need `--abandon-disk` | `test_crashed_run_resumes_on_two_intact_replicas` | [No safe fix exists](bugs/journal/lost-disk-needed-consent.md) |
| A callback reads the original of a file that the constructor has read from its own location, by an absolute path that no text of the snapshot has | `test_compressed_absolute_path_in_a_callback_gives_the_snapshot` | Only [a listener for every strategy with data](decisions/session-interception.md#which-strategies-get-the-listener), which would spread the next fault |
| A restore that stops inside its last file counts as an old backup | `test_restore_that_stops_inside_its_last_file_does_not_end_the_refusal` | None: [it can equal a complete one](bugs/journal/interrupted-restore-ended-refusal.md) |
| Retention leaves replicas if their machines' names now mean other hosts | `test_retention_reports_replicas_whose_machine_names_mean_other_hosts` | Store an identity for each data directory. [The bug](bugs/journal/rewritten-cluster-file-hid-replicas.md) costs only disk space |
| A signal without `SA_RESTART` fails a path lookup that waits for the listener | `test_signal_does_not_interrupt_a_path_lookup` | None: the kernel's wait is interruptible until the listener has received the call |
| A seed from the date goes unnoticed beside a process, a connection, an outside write or a `stat` of data | `test_seed_from_the_date_is_a_divergence_beside_other_calls` | [Keep the shift across `fork` and `execve`](decisions/shifted-clock.md). The other three meet the real time |
| An exit handler of a replay that sleeps until a callback's deadline is killed | `test_exit_handler_reaches_the_deadline_of_a_callback` | Keep the shift in the destructor. That would write a false date to outside logs, because no restart can follow the seal |

## Without a test

| Limit | Reason | Most promising fix |
|---|---|---|
| A predictor acts on unsaved inputs | No fix is possible, since running ahead of the commits is its purpose. It is off by default, it is denied sockets and outside files, and the paths check each order that it predicts | |
| `backtest` acts on unsaved inputs | Scope: it has one copy, and says that it is outside P2. Each session is flushed with its seal, before its result is reported. The `sim` path of `run` keeps P2 | |
| Three local replicas share a disk | Scope: one output directory has one disk. A cluster file separates them | |
| A slow machine goes unnoticed while most machines are busy | It costs only time, and machines that share two cores cannot show it deterministically | Compare the progress of sessions per CPU second between machines |
| Traffic is neither encrypted nor signed | Scope: the brief asks for neither, and [the trust model](../docs/reference/security.md) says so | TLS with the cluster secret as a pre-shared key. Outside clients' protocols need a tunnel |
| A weak secret can be guessed offline | Scope: the manual requires a random secret | A password-authenticated key exchange |
| `diff` and `replay` run a bundle's code | No fix is possible, since a replay runs the strategy | Confine that process with namespaces and seccomp |
