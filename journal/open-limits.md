# Open limits

A model that wrote none of this code compared each stated limit with the brief and the code. **No fix below has been tried**, so each is a
proposal from reading the code.

## Reproduced faults

Each test is in `tests/known_issues/`, states the correct behaviour, and is expected to fail. A failure of its set-up is a real failure.
`pytest --runxfail tests/known_issues` shows the symptoms. A test that can pass by chance under load is not strict.

### Wrong or imprecise results

| Fault | Test | Most promising fix |
|---|---|---|
| After `--abandon-disk` without a spare, two replicas share a machine and commit alone (P2) | `test_one_machine_commits_nothing_after_a_disk_is_abandoned` | Give writers each replica's machine, and require acknowledgements from two machines. A pause of the other machine then stops the group |
| The 32nd kill without progress halts a healthy session for good (P1) | `test_session_finishes_after_32_kills` | A kill does not say whether the strategy caused it. Leave the session unsealed, finish the others with status 3, and let the same command resume it |
| A lost or altered feed event gets a range of up to 65,536 events (P4) | `test_altered_feed_event_is_named` | Save a second sum of the events' hashes, weighted by index, which locates one altered event. Several defects in one range need a saved hash for each event, which is the cost that [digests](feed-by-reference.md) avoid |
| A random bit is blamed on a complete checkpoint (P4) | `test_random_bit_is_not_blamed_on_a_complete_checkpoint` | Also replay with `on_save` and `on_load` at the checkpoint's event, and blame them only if those replays reproduce the session. That lowers the chance but cannot remove it. The test draws its bit from a file |
| After `--allow-different-build`, a changed venue is a real divergence (P4) | `test_venue_of_a_resuming_build_is_no_real_divergence` | Store each resuming build's hash in `run.bin`, and give `incomplete`, as between runs of two builds |
| `diff` against a run of 6815dcc blames an unchanged strategy that uses `draw_random` with an environment list | `test_unchanged_sweep_of_an_earlier_release_is_not_blamed` | Treat a `random_name` on only one side as a changed rule, in `Evidence` and in reconciliation |
| A capture silently lacks its last packet if that is truncated within its header, on a channel that lost the previous packet, which a redundant channel has | `test_truncated_last_header_after_a_loss_is_a_gap` | The packet could be a late copy. Compare its original length with that of the messages that it would repeat |
| A gateway stall under 60 ms throttles a client whose `throttle_burst` is less than 60 ms of its messages | `test_stall_of_20_ms_does_not_throttle_a_client_at_half_its_rate` | Derive the poll interval and `kMinGatewayStall` from `throttle_burst / throttle_rate` |
| An installed package without a `RECORD` that generates code in its own directory counts as changed, which stops the run and refuses the repeated command | `test_command_repeats_after_a_package_without_a_record_generates_code` | Store the package's file names with its hash |
| `multiprocessing` with `spawn` cannot import the strategy's module, `__strategy__` | `test_spawned_process_runs_a_function_of_the_strategy` | Give the child an executable that installs the build's importer and the module `lomond`, through `multiprocessing.set_executable`. `fork` works |

### Stops and stalls

None of these changes a result. `--timeout` ends each wait, and the run can then be resumed.

| Fault | Test | Most promising fix |
|---|---|---|
| Two intact replicas do not resume a run without `--abandon-disk` | `test_run_resumes_on_two_intact_replicas` | Run that option's check of both disks automatically. It cannot recognize a disk that was restored from a backup, which would lose commits without the operator's consent. That needs evidence from outside the disk, such as its last incarnation in the placement |
| A run waits without a deadline while two disks of a group stall | `test_run_ends_when_two_disks_of_a_group_stall` | In `ReplicaPolicy`, end the run with status 3 after six `failure_timeout`s without two serving replicas |
| The same for the only machine with the tape | `test_run_ends_when_its_only_sequencer_machine_is_lost` | Limit the sequencer's exception in `node_policy.cpp` to that time. `WaitsForAMachineWithTheTape` requires the present behaviour |
| An eighth slow strategy of a host holds the others | `test_strategy_finishes_beside_eight_slow_ones` | Without a free window, rebuild the nearest trailing one with that strategy's instruments too. Slow strategies then hold only each other |
| A stray write of a plausible slice index to a worker's page stalls that session, so the run does not end. The other strategy of the test got its verdicts | `test_run_ends_after_a_stray_write_of_a_strategy` | Store each index with a checksum in one word, so that the host halts the strategy as for any other stray write |
| A paused `sim` or `replay` host that has taken over its machine's relay holds `live` for `failure_timeout` | `test_live_continues_when_the_host_that_took_over_its_relay_is_paused` | Report the relay in the host's status, and replace such a host as soon as a paused `live` host |

The last three tests passed without their triggers: with seven slow strategies, without the write, and without the pause.
The test of eight slow strategies first waited until the eighth had blocked, and hung once. Under load, a host also spends windows on strategies that are merely slow to start.

## Without a test

| Limit | Reason | Most promising fix |
|---|---|---|
| A missing or repeated report is attributed by its type | A fault against P4: a venue that omits an acceptance gets `adapter`. Showing it needs a new planted bug in C++ | Save the venue's digest of each reply. If the saved reports match it, the venue is the cause |
| The command that reproduces a random strategy's divergence can match by chance | No fix is possible while a strategy can read randomness that Lomond does not record. The verdict and its event are right | |
| On the wall clock, a report that an adapter delays gets `environment` | No fix is possible: the same delay from the network or the scheduler gives the same journal, so `adapter` would be wrong for that run. In virtual time, the defect gets `adapter` | A second stamp at the socket would show where the time went |
| A predictor acts on unsaved inputs | No fix is possible, since running ahead of the commits is its purpose. It is off by default, and the paths check each order that it predicts | |
| `backtest` acts on unsaved inputs | Scope: it has one copy, and says that it is outside P2. Each session is flushed with its seal, before its result is reported. The `sim` path of `run` keeps P2 | |
| Three local replicas share a disk | Scope: one output directory has one disk. A cluster file separates them | |
| Voters are fixed for a launch | It takes the loss of most voters, and costs only time: the launcher starts a new launch, or the same command resumes the run | Replace a lost voter, one for each committed configuration |
| A slow machine goes unnoticed while most machines are busy | It costs only time, and machines that share two cores cannot show it deterministically | Compare the progress of sessions per CPU second between machines |
| Traffic is neither encrypted nor signed | Scope: the brief asks for neither, and [the trust model](../docs/security.md) says so | TLS with the cluster secret as a pre-shared key. Outside clients' protocols need a tunnel |
| A weak secret can be guessed offline | Scope: the manual requires a random secret | A password-authenticated key exchange |
| `diff` and `replay` run a bundle's code | No fix is possible, since a replay runs the strategy | Confine that process with namespaces and seccomp |
| An outside client with a password can fill the journal's disks | Scope: no quota is promised, so a test has no limit to state. A full disk acknowledges nothing | A quota of journal bytes that halts only that session |
