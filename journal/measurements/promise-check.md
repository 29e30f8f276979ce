# The independent promise check

## Problem

`lomond verify` and the diff read the journal with the code that wrote it. They cannot see an input that a strategy
received and the journal lost, or a restarted worker that saw other inputs than its predecessor.

## Design

A strategy plugin writes one file per worker process, and a Python checker compares the files with each other, with the
tape and with the replicas' disks. Comparing exports alone would miss all three planted journal bugs in virtual time,
where a run that lost records computes them again.

Faults that are triggered by polling can miss a run that lasts 3 s. A longer tape only makes that less likely, and costs
CPU time. Instead the plugin blocks at a tape time that the test sets in shared memory. That also makes
`commit_on_one_acknowledgement` deterministic: two replicas are paused while workers are blocked inside a slice.

## What it found

The first runs in virtual time found no product defect. The wall clock had three:

| Defect | Symptom | Fix |
|---|---|---|
| A recovered `live` worker resumed at its frontier, but its predecessor had delivered and released later ticks | Skipped feed events; the next recovery halted the session | Deliver all stamped inputs from the journal before switching to ticks |
| A `replay` checkpoint lacked the pending delivery stamps | Two incarnations disagreed at the first row after the checkpoint | No checkpoints on the wall clock, as for `live` |
| The thread that builds ticks also advanced the host's window demand | Deadlock after a stall, once that thread reached the end of the window | The host's event loop derives the demand from the workers' positions |

Review found two more in the launcher. A replica that restarts while a peer has failed for good can never recover, and
the run hung instead of reporting that. A run could also finish before a wiped replica had recovered.

## Served sessions and machines

Outside clients record every sequenced packet while each role fails. After a disconnection they reread 50 messages and resend
their whole batch, so both a changed message and a repeated effect show. Runs with `--cluster` use the strategy checker unchanged,
with one network namespace per machine. A power-off deletes the link before it kills anything; killing alone sends a FIN, which
had hidden the hang in [review.md](review.md). Both defects that the reading found there fail these tests
on the first release.

## Wrong guesses

- The checker's token bucket first expected reason `t` for every order that finds it empty. After the close, reason `C`
  takes precedence, and an order with that reason still takes a token if there is one.
- An injected connection reset looked as if it would close the supervisor's connection and so restart the node. It does
  not, because that connection receives nothing. The partition test asserts that only replicas restart.

## Forecasts

Once a committed forecast counted as saved, both P2 checkers were weaker than before. The simulation compared only counts,
so a forecast that an order had voided could cover any unsaved report. The promise check could see an early delivery only
if a fault happened to fall between that delivery and the next commit.

The simulation now compares each delivered report with the saved one, and both checkers discard a forecast at the next
order. The promise check also requires that the first record with a report has a frontier at or below the report's event
index, which needs no fault. Both fail on the planted bug `unsaved_forecast`. A first attempt took the row number for
the event index and flagged correct runs, because feed events without a callback have no row.

## The repeat after the speed work

The program was commit c638085, on one VM with 32 cores. No promise was violated.

The core layout, spinning, per-gateway match threads, the reserved gateway, relay pacing and forecasts are active together
only with 24 cores and 64 strategies, and the check had four strategies. `bench/fault_soak.py --large` now runs 65. It adds
kills, pauses, partitions and resets of gateway 0 and of a random gateway, engine, replica and host to the random schedule,
and signals workers from outside. The processes' affinity masks confirmed the layout. `--reference-program` added the first
release, ab618fd, as a second run without faults.

| Soak | Seeds | Virtual, wall | Faults | Node, worker restarts | Power losses | Rows checked | Failed |
|---|---|---|---|---|---|---|---|
| `--large` | 46 from 810801001, 2 from 810801100 | 33, 15 | 2,224 | 849, 2,525 | 24 | 59.7 M | 0 |
| Default | 240 from 810802000 | 160, 80 | 5,819 | 2,787, 357 | 120 | 32.1 M | 0 |

These tapes have 24,000 messages. For more load, six nights of 294 bundled strategies ran with 67 faults each, 2% packet
loss, 40 engines and 2, 8 or 16 gateways, at scales 0.005 and 0.01 (seeds 810820000 and 810860000). They have no recording.
Their verdicts were right, `verify` passed, and their feed, reports and outputs equalled those of both builds without faults.

| Promise | Evidence in this repeat |
|---|---|
| P1; faults and `[cluster]` keys change no result | Both soaks and the nights; `bench/node_scaling.py` gave equal exports on 10, 100 and 1,000 nodes, with and without kills |
| P2; nothing is delivered that a crash contradicts; the same command resumes a run | The disks and incarnations of every soak run, also at each power loss; `test_durability.py` |
| A replica with an empty, stale or damaged disk recovers before it votes; a full disk acknowledges nothing | `test_durability.py`, the soaks, the journal simulation |
| P3; a late joiner's snapshot joins the feed; a cancel may cross a fill | Order states, fills and feed of every soak run; the venue and book simulations |
| An unrecoverable gap is never skipped | `test_checker.py` with `skip_gap`; the feed simulation |
| P4 | Verdicts and event indices derived from every soak run; 12,800 seeds of the parity corpus |
| P5 | The checker's token bucket and answer order in every soak run |
| An outside client's sequenced messages never change, and a resent order has no second effect | `test_served_sessions.py` |
| A silent node is replaced; a lost machine's work moves to a spare | `test_node_faults.py`, `test_machine_faults.py` |
| Version-1 runs open and resume | `tests/fixtures` |

The 56 pytest cases use their fixed seeds. Each of the six simulations ran 6,400 seeds from 810810000. These promises were
left to `tests/cluster` and `tests/conformance`, which this repeat did not run: a strategy alone or in `backtest` gives the
same bytes, a failing strategy halts alone, a flood from an outside client gets journalled rejects, and authentication.

Two simulations failed, both through a defect of the test:

| Test | Seeds | Cause | Change |
|---|---|---|---|
| Parity corpus | 810811773, 810812419, 810816334 | A feed defect whose target is its instrument's last event in a slice moves to the next slice, but the test expected the target's index. The reported range held the changed event. Ranges of 65,536 events had hidden this | The index comes from the logged key; the assertions are unchanged |
| Venue oracle | 400 from 810815600 | No report was wrong, but only 384 forecast reports were compared, and the test requires more than one per seed | Each seed checks a second session. The limit is unchanged, and the 16 ranges compare 877 to 1,204 |

A review of 0cdd9ca against ab618fd found every earlier condition of both P2 checkers, with one change of definition: in an
unfinished stream, a report in a committed forecast that no saved order has voided counts as saved. A finished stream still
needs each report as an input entry. With `unsaved_forecast`, the checker flags all 195 sessions of a large scenario.

## The repeat after wall-clock checkpoints

The program was commit 187ffe0, and 245fcfc for `--large`, on one VM with 32 cores. No promise was violated. Repeating the suite
found one defect of the product and one of the checker.

| Soak | Seeds | Virtual, wall | Scheduled faults | Node, worker restarts | Power losses | Rows checked | Failed |
|---|---|---|---|---|---|---|---|
| Default | 300 from 910802000 | 200, 100 | 7,778 | 3,726, 465 | 150 | 39.8 M | 0 |
| `--large`, on tmpfs | 36 from 910801000 | 24, 12 | 1,608 | 602, 1,939 | 18 | 44.2 M | 0 |
| Checkpoints, on tmpfs | 120 from 910803000 | 0, 120 | 846 | 3,054, 14,761 | 139 | 27.3 M | 0 |

The first two also compared with ab618fd. The third was a one-off variant with a checkpoint every one or two slices of 60 to 400
messages, three more strategies, and 30 rounds of kills of hosts or workers from outside. In it, 8,832 `live` and 6,957 `replay`
workers resumed from a checkpoint.

| Other tests | Runs | Failed |
|---|---|---|
| Each of the six simulations | 4,000 seeds from 910810000 | 0 |
| New or changed unit tests of the journal (release, ASan, TSan) and of the adapters (release, ASan) | 300 per build | 0 |
| `CheckpointsKeepDeliveryStamps` (release, ASan) | 20 per build | 0 |
| All of pytest on 2 cores, beside other load, at 187ffe0 | 16 | 5, by the process ID |
| The same at 245fcfc, 3 of them on tmpfs | 16 | 1, by the forecast |
| The same with 4460d37, 7 of them on tmpfs | 16 | 0 |
| `test_every_role_is_paused_and_killed_from_outside` on both clocks, with stalled threads | 47 | 0 |

That last test asserts that a `live` worker resumed from a checkpoint. Its own progress is not awaited, but the window of 3 slices
keeps it near the fastest worker. It has therefore sent several checkpoints to two replicas that never fail before its host is killed.

### A reused process ID (245fcfc)

`lomond status` showed a stored, interrupted run as `running` whenever any process or thread had its launcher's ID. The readers of a run with
`--cluster` use the same check, and would have waited for replicas that no longer exist. A run now also needs the lock on its
directory. Testing the `flock` would take it and could refuse a starting launcher, so the holder adds a record lock, which has a query.

### A shorter forecast (4460d37)

`test_torn_corrupted_and_deleted_files_are_repaired` reported a delivered report as unsaved, also in 1 of 379 single runs. The first guess was
a replica that served before it had recovered, but all three disks held the same 201 records. Record 199 forecast six reports, and the worker
delivered five. Its successor confirmed one and forecast only the next, in record 200, and the checker discarded the other four.
It now keeps a forecast until an order or a different report voids it. The files of both failed runs pass, as did 428 more runs, and
`unsaved_forecast` is still detected.

### Quotes in a snapshot

The first attempt at the checkpoint soak was stopped after five failures. All concerned an added strategy that joins after a trading action
in market hours. The checker expects the quotes of that action's time, but in a snapshot they cover only the earlier orders that are still
open. `docs/strategies.md` now says so. The variant computed those quotes and ran the same seeds. The committed scenarios have no such joiner,
and `Tape.select_callbacks` would need that computation for one.

### A host kill at 4 M messages/s

`bench/wall_clock.py --seed 701 --kill host-0 --kill-fraction 0.75` had once timed out after 150 s. Alone on this VM it did not hang: the
last verdict came after 121.7 s, of which the paths took 54 s, and none was wrong. The probe's greatest feed latency was 14.0 s in this one
run, which misses the target of 10 s.

## The repeat after predicted orders, trailing windows and the trailing replica

The program was commit 758226a, on one VM with 32 cores. No record showed a wrong byte, verdict or P&L. The repeat found one hang, one
stored run that did not resume, and two stalls.

### Method

A one-off script drew the schedules, and `tests/promises` checked each recording against the tape, the disks and a run without faults.
The lane runs had 65 strategies and ran one at a time, on the disk. The others ran about 60 at a time on tmpfs, each on 3 to 8 cores.

| Schedules | Seeds | Scheduled faults | Node, worker restarts | Power losses | Replicas lost | Rows | Violations |
|---|---|---|---|---|---|---|---|
| Lanes: each replica is paused and loses power, and each pair is paused | 11 from 1010800000 | 99 | 88, 0 | | 11 | 13.8 M | 0 |
| Lanes: random | 10 from 1010801000 | 387 | 152, 374 | 6 | 3 | 12.3 M | 0 |
| `bench/fault_soak.py` | 180 from 1010802000 | 4,464 | 2,098, 249 | 90 | 45 | 25.9 M | 0 |
| Predicted orders | 125 from 1010803000 | 2,971 | 1,413, 321 | 68 | 31 | 17.2 M | 0 |
| Trailing windows: one or two strategies are stopped until the others pass them | 126 from 1010804000 | 3,255 | 1,794, 1,507 | 78 | 22 | 16.7 M | 0 |
| `--cluster` in network namespaces: a machine reboots, is cut off or is lost | 63 from 1010805000 | 1,502 | 830, 89 | | | 8.6 M | 0 |
| The same, with a machine that appears saturated | 63 from 1010806000 | 1,550 | 795, 213 | | | 8.4 M | 0 |
| `serve`, with three clients | 63 from 1010807000 | 1,284 | 745, 0 | 42 | 21 | 1.2 M | 0 |

Predictions came from an earlier run, from predictors, from another tape, and from a run whose throttle makes them wrong partway.
The lane, trailing and cluster schedules used predictions too. Thirty runs resumed with another mode. In all, windows split 558 times and
merged 230 times, and 45 sessions moved to another machine. In every lane run, `/proc` showed each replica pinned to a core. The masks
also showed the log threads on core 31, and the relays, gateways, engines and workers on their own cores.

| Promise | Evidence |
|---|---|
| P1; faults, predictions, windows and moves change no byte | All 578 recorded runs. Three nights of `--scale 0.005 --seed 1010820000 --shape expensive` had equal export hashes: without faults, with a kill and a pause of each replica, and with power losses and predictors |
| P2 | The disks at the end of each recorded run, at 242 power losses, and at 66 pauses of all replicas in the lane layout. Served messages never changed, and equalled the journal |
| P3 | Order states, fills and feed of every recorded run, and 417,012 orders of outside clients |
| P4 | The verdicts and event indices of every recorded run, and 2,268 verdicts on pairs of different runs |
| P5 | The token bucket in every recorded run, and the order of answers there and in `serve`. The flood of `tests/conformance` was not repeated |
| P&L | 10,131 totals equalled a computation from the fills and the tape's prices. Of these, 1,512 had fees and starting positions |
| Programs for a2904a6 still run | Its demo, its starter with a plugin compiled against its headers, and its manual's run specs, Python strategy and orders file gave the same 24 pairs of verdicts in both programs. The new one also verified the old one's runs, and served its venue spec |

For the pairs, 63 seeds from 1010808000 each ran six bundled strategies under two environments and two settings. A setting changed a
parameter, a fee, a starting price, the seed or a venue limit. The exports under equal environments give the expected verdict and index of
every pair, including pairs that differ in both. In six verdicts, the change was visible under only one environment.

The 60 cases of `tests/promises` passed. Each of the six simulations ran 1,000 seeds from 1010810000. The time limit stopped the session
simulation in `CheckpointsKeepDeliveryStamps`, after its three tests of faults and predictions had passed.

### Findings

| Finding | Seed | Cause |
|---|---|---|
| With one replica lost, a stream never committed again | 1010810373 of `FinishesWithAReplicaThatNeverReturns` | A `FenceRequest` from a reset connection arrived after the writer had fenced again on its new one. It took the stream, and its disconnection left the stream without a writer, so the replica ignored all appends. a2904a6 has the same handler. The replica now ignores such a request, and this seed is a regression test |
| The interrupted run of a296286 did not resume | `tests/fixtures` | The coordinator could not read version 1 of its stream. With 594ddc6 it can, and the test passes |
| Pausing one replica stalled `live` for 2.1 to 4.6 s, in 3 of 33 pauses. The others took at most 0.7 s | 1010800000, 1010800001, 1010800006 | Not confirmed. The durations suggest the 2 s for which a reader that has caught up with the manifests tolerated silence. That delay now grows with the reader's age |
| Stopped workers kept holding the other strategies for over two minutes | 1010804048, with three hosts for four strategies | By the lag policy, a host that only other hosts wait for splits its window only for a worker that is inside a callback. The hold was ended from outside, and the run then passed |

The oracle for pairs first compared the exported `fee` column, which is no input, and so expected too early an index. It now omits that column.

### After those fixes

The same scripts ran on 3f66bfc, with seeds from 1010900000. All 501 recorded runs passed, 15 of them in the lane layout, as did 58 served runs, 2,052
verdicts on pairs, three nights with equal hashes and the programs for a2904a6. The journal simulation passed 1,000 new seeds. The time limit stopped the session
and venue simulations before their last tests. 115 jobs first failed in the script, which omitted an option, before they injected any fault; 139 jobs of
that kind with seeds from 1010930000 replaced them.

The stall during a replica's pause did not recur in a much smaller test: one probe strategy with a timer of 10 ms, and each of three replicas paused three times for 5 s.
The longest gap between its `live` timer events was 135 ms on 6815dcc, and 41 ms on 2ad3285. Without a pause it was 60 and 36 ms.
The 2 cores were overloaded, and 18 pauses without the night's workload do not exclude a stall in one of 11.

### The changed tests

A review of every test that changed from 7943856 to e0096e0 found no weakened assertion, limit or fault workload. It found these differences:

| Test | Judgement |
|---|---|
| `CatchesPlantedBugs` forks per seed | As strict: the same 1,000 seeds, and still only a client's wrong answer counts |
| `DetectsDeliveryFromAnUnsavedForecast` stops at the first detection | Equivalent, since it requires one |
| Sanitizers cap the seed count instead of setting it | Two venue oracle tests run 5 and 3 seeds there instead of 20 |
| `test_isolation.py` expects no `input` for a halt in the constructor | As strict: still an exact comparison |
| `test_report.py` | Stricter: real runs produce all seven halt causes, which it used to write into the page |
| `ring_writer_test.cpp` | The same assertions. The caller now counts retained slices, so this test no longer covers the counting |
| `remote_directory_store_test.cpp` damages a chosen record | Correct: the middle of the file could belong to the other stream |
| The P2 checker accepts predicted timers | It also accepted those of a replaced prediction. It now drops them, as the simulation does, and this repeat used that form |

## The repeat after the controller, the publishers and the shared books

On 2027-01-09, a model that wrote none of the code ran the check on e4fc0df, and again with other seeds on 0a8e765, on 12 cores of one machine.
Every run ended, no promise was violated, and none was repeated. The recorded runs used tmpfs.

| | e4fc0df | 0a8e765 |
|---|---|---|
| First seed | 1090100000 | 1090200000 |
| Recorded runs; those in network namespaces | 85; 38 | 91; 44 |
| Rows checked against P1 to P5 | 15.6 M | 16.5 M |
| Scheduled faults; node restarts | 1,239; 879 | 1,248; 861 |
| Controller changes; publishers killed or paused | 29; 24 | 31; 20 |
| Power losses at which the disks were decoded | 24 | 24 |
| Verdicts of `diff` on a running run, each `incomplete` or the final one | 288 | 288 |
| Orders of outside clients in six runs of `serve`, with 132 faults | 36,739 | 37,222 |
| Kills and pauses of a night with 300 strategies on 12 cores, whose export hashes equalled those on 2 cores without faults | 113, 112 | 101, 124 |
| Reproductions of earlier defects that passed, including failed flushes on a loop device | 44 of 44 | 44 of 44 |

Each round had 73 runs of `bench/fault_soak.py`, of which 3 used `--large` and 12 used `--predict`. In 12 more, a one-off script paused and
disconnected the controller's machine, paused a random machine, and killed and paused publishers. Six runs on 0a8e765 resumed after a kill of the launcher
and after a power loss of all machines. The nights used `--scale 0.002 --shape news`. The test of the unrecoverable gap passed in both rounds, with its
fixed input, and on 0a8e765 so did `test_checker.py` and `test_durability.py`, with their planted bugs.

Not covered: separate physical machines, multicast between machines, a forwarding tree of more than one group of publishers, a full-size night,
the flood of `tests/conformance`, and `serve` on several machines. Shared books and local followers had no faults or counters of their own, only the kills and pauses of their hosts and workers.

### The fault tests that changed since 25c739a

This covers `test_durability.py`, `test_failover.py`, `test_machines.py` and `test_resume.py`, which is unchanged.

| Change | Judgement |
|---|---|
| A full disk leaves a summary | As strict: it must be `incomplete`, not final, and evaluate no strategy |
| Nodes of a partitioned machine need not be suspended | Two assertions fewer, since epochs replaced suspension; one was the exact failover count. A new test runs old hosts beside their successors and requires equal exports |
| A run ends while its launcher is paused | Stricter |
| Two tests of resumption end the launcher with SIGTERM instead of SIGKILL | Needed, since a run now survives its launcher, but a milder fault. The six runs above covered the abrupt case once |
| The unknown symbol belongs to the spec's only strategy | Needed, since one strategy no longer cancels a run; the same assertions |

## The repeat on separate namespaces, with all faults in one run

A model that wrote none of the code ran these on b133901, on 2 loaded cores. No promise was violated, and every run ended. Later commits move constants and change no behaviour.

| Scenario | Runs | Seeds |
|---|---|---|
| Six machines in namespaces with unicast. Each run has a controller takeover, a paused machine, a cut between two machines, kills, a failed flush or a stalled disk, and `diff` while it runs | 34 | 8262001 to 8262024, 8262100 to 8262109 |
| `bench/fault_soak.py` on machines | 5 | 91730000 to 91730020, in steps of 5 |
| Failed flushes and power losses on one machine | 10 | 8263001 to 8263010 |
| `serve`, half of them on several machines | 10 | 8267000 to 8267009 |
| An unrecoverable gap, which must halt a session after a correct prefix | 6 | 8266001 to 8266006 |
| `--timeout 1ms` and a resume, with early verdicts and `diff` | 30 | 8264000 to 8264029 |
| The planted bugs `fill_twice` and `skip_gap`, which were both detected | 2 | 8265001, 8265002 |

Of the 34 runs, 28 had local followers and 11 shared slices. Three first ended on an error in the checking script, and passed after its correction.
Not covered: real tapes, large clusters, predicted orders, multicast between machines, two disks that fail together, and the loss of cached pages after a failed flush.

The same model compared the changed fault tests with 25c739a. The resume tests are as strict again. The partition test still lacks the assertion about suspended nodes, and had come to wait
for the successors before it reconnected the old machines. As the review asked, it now also runs without that wait. The scripted fence test reaches the guard of the seed that it replaced, but not end to end.
