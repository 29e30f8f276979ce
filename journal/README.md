# Design journal

Each entry records one decision, with its options, measurements and wrong guesses. The figures below come from the entries, which give their
conditions. [Performance](../docs/performance.md) has the current ones.

[Bugs](bugs/README.md) lists each fixed bug by area, [open-limits](open-limits.md) has the open ones,
[deletion-audit](measurements/deletion-audit.md) lists every deletion with its evidence, and [restored-fault-tests](measurements/restored-fault-tests.md) reviews changed fault tests.

## Time, orders and the venue

| Entry | Question | Answer | Main figure |
|---|---|---|---|
| [virtual-time](decisions/virtual-time.md) | How can runs over sockets repeat exactly? | Seeded delivery times | Lockstep would take 45 h |
| [order-loop](decisions/order-loop.md) | Who saves the venue's state? | Only the worker | Two serial commits are 35% slower |
| [overlapped-commit](decisions/overlapped-commit.md) | Must a commit follow the exchange? | No, a saved forecast overlaps them. **Partly superseded** by [compact-records](decisions/compact-records.md) | Before: 325 + 877 us |
| [predicted-orders](decisions/predicted-orders.md) | Can a session avoid a commit per step? | Yes, with predicted orders | Before: 40 minutes for 5 M steps |
| [predicted-nights](decisions/predicted-nights.md) | What limits a full night with predictors? | The widest strategies, which now reserve machines, and the nondeterministic ones, whose neighbours leave | 242 s on 178 small machines; 255 s on 32 cores |
| [step-cost](decisions/step-cost.md) | Can steps be fewer? | Longer forecasts | 3.9% fewer |
| [shared-commits](decisions/shared-commits.md) | Which commits does a session not need? | Those for reports that are not due, or that happened before its order | 9% fewer for quoters |
| [private-overlays](decisions/private-overlays.md) | How do sessions share a book? | An immutable book with overlays | 430-440 ns per exchange |
| [multi-version-book](decisions/multi-version-book.md) | How is a past book read? | An indexed image per slice | 91-124 ns against 888-934 |
| [venue-scaling](decisions/venue-scaling.md) | What grows faster than the work? | Deep queues and many orders did | Take at depth 10,000: 274 to 4 us |
| [engine-routing](decisions/engine-routing.md) | Which engine matches a request? | Engines copy the most requested partitions. **Superseded** by [gateway-copies](decisions/gateway-copies.md) | Gateway CPU 3.9 to 2.7 s |
| [gateway-copies](decisions/gateway-copies.md) | How does matching stay on one machine? | A gateway copies the books that its sessions trade | |
| [compact-records](decisions/compact-records.md) | How small can a step's record be? | Differences, and each report once | About a fifth of the size |
| [crosses-and-valuation](decisions/crosses-and-valuation.md) | When does a day order start? | At its cross, or after 5 s | |
| [outside-clients](decisions/outside-clients.md) | When are outside orders committed? | Once, after matching | 6.4-8.1 us of CPU per order |
| [ouch-5](decisions/ouch-5.md) | How is OUCH 5.0 spoken? | Through the same venue code | |
| [timed-and-compute-delays](decisions/timed-and-compute-delays.md) | How do delays keep their bursts? | Samples by time of day, and a queue of inputs | |

## Feed and books

| Entry | Question | Answer | Main figure |
|---|---|---|---|
| [protocol-choice](decisions/protocol-choice.md) | Which protocols? | ITCH, MoldUDP64, GLIMPSE, OUCH | |
| [feed-by-reference](decisions/feed-by-reference.md) | How is the feed saved? | Once, by partition | Copies would take 1.2 TB per path |
| [feed-compression](decisions/feed-compression.md) | Which codec? | Columnar. **Superseded** by [feed-by-instrument](decisions/feed-by-instrument.md) | 6.2 GB against 9.8 |
| [feed-recovery](decisions/feed-recovery.md) | How are gaps detected? | Progress reports over TCP | |
| [feed-distribution](decisions/feed-distribution.md) | How do many machines get the feed? | Publishers forward along a tree. **Partly superseded** by [feed-by-instrument](decisions/feed-by-instrument.md) | 4.5 GB instead of 17, calculated |
| [book-building](decisions/book-building.md) | How are books built? | One instrument at a time | 220 to 111 ns per message |
| [shared-books](decisions/shared-books.md) | Can paths share books? | `replay` copies `sim`'s slices | 23 to 6 CPU seconds |
| [event-delivery](decisions/event-delivery.md) | How are events merged? | Sorted batches | 169 to 75 ns on 2,000 instruments |
| [trailing-windows](decisions/trailing-windows.md) | Must a slow strategy delay others? | Several windows per host. **Partly superseded** by [feed-distribution](decisions/feed-distribution.md) and [shared-books](decisions/shared-books.md) | |
| [tape-generator](decisions/tape-generator.md) | How is a tape generated in parallel? | Schedule first | 340 ns per message |
| [feed-at-scale](decisions/feed-at-scale.md) | What lets hosts be a day apart, on 1,000 machines? | Groups of 128, and manifests along a tree | A leader holds 80 MB instead of 280 |
| [sequencer-and-wide-strategies](decisions/sequencer-and-wide-strategies.md) | What limits a night without commits? | Replicas forward the feed, and a wide strategy gets four machines | 68 MB sent instead of 199 |
| [feed-cost](decisions/feed-cost.md) | Why does a night forward 42 copies of the feed, and what do its books cost? | The placement sets the bytes. Hosts build the index only where a session matches | A third off a light session's live host |
| [packed-feed](decisions/packed-feed.md) | How few bytes can a message take? | Bit-packed deltas, and orders named by their age | 6.7 instead of 8.6 |
| [feed-by-instrument](decisions/feed-by-instrument.md) | What must a machine receive? | Only its instruments' sections | 42% fewer forwarded bytes |
| [independent-hosts](decisions/independent-hosts.md) | Must hosts wait for each other? | Not with unicast | Half of the machines end at 21 s instead of 45 |
| [memory-budget](decisions/memory-budget.md) | How much memory may the feed use? | Fixed shares of the machine's | 2.7 GiB instead of 6 |
| [earlier-feed](decisions/earlier-feed.md) | Can a rerun do without the tape? | It copies its instruments from a journal | |

## Replicated journal

| Entry | Question | Answer | Main figure |
|---|---|---|---|
| [replication-protocol](decisions/replication-protocol.md) | Who orders a stream? | Its writer | 2 message delays, not 4 |
| [journal-storage](decisions/journal-storage.md) | How are records flushed? | A recycled log, then segments | 0.29-0.42 ms against 0.56-0.62 |
| [journal-latency](decisions/journal-latency.md) | Which flush method? | `O_DIRECT` with `O_DSYNC` | About 0.3 ms per write |
| [journal-throughput](decisions/journal-throughput.md) | What sets the tail latency? | Segment writes and compression | 3.23 M records/s, p99 1.8 ms |
| [rounds](decisions/rounds.md) | When are commits sent? | In one round per machine. **Partly superseded** by [local-rounds](decisions/local-rounds.md) | 136,648 to 67,720 packets |
| [local-rounds](decisions/local-rounds.md) | When does a round leave on one machine? | One is in flight, held for the critical sessions | Commit 870 to 610 us |
| [urgent-turns](decisions/urgent-turns.md) | What shortens such a round? | Cores run their own sessions by urgency, and replicas share memory with the relay | Round 599 to 561 us; whole nights gain little |
| [early-turns](decisions/early-turns.md) | What work can leave a round? | Critical sessions get their cores during the second flush, and other commits wait | 30 to 60 us per round; no gain in whole nights on a quiet host |
| [critical-sessions](decisions/critical-sessions.md) | What does a hold wait for? | Gateways serve by deadline, and the relay answers by urgency | 1 to 4 records per 100 rounds are late for the gateway instead of 12 to 31; no gain shown in whole runs |
| [stream-extents](decisions/stream-extents.md) | How does a stream change its group? | A chain of extents, linked by their seals | |
| [lost-replicas](decisions/lost-replicas.md) | What if two disks of a group are lost? | Rebuild it from what is left, and recompute | |
| [commit-relay](decisions/commit-relay.md) | Connections per worker or host? | Per host. **Superseded** by [rounds](decisions/rounds.md) | 121 to 50 us of CPU per commit |
| [flush-timing](decisions/flush-timing.md) | Should the slowest session time flushes? | No. **Superseded** by [rounds](decisions/rounds.md) | At most 4% faster |
| [shared-disk](decisions/shared-disk.md) | How do replicas share a disk? | One trails. **Superseded** by [rounds](decisions/rounds.md) | Commit 908 to 639 us |
| [failed-flushes](decisions/failed-flushes.md) | What is trusted after a failed flush? | What direct reads confirm | |
| [two-replicas](decisions/two-replicas.md) | How is a run read without a replica? | A read-only server per directory | |

## Cluster and stored runs

| Entry | Question | Answer | Main figure |
|---|---|---|---|
| [control-plane](decisions/control-plane.md) | Who places nodes? | The launcher. **Partly superseded** by [controller](decisions/controller.md) | |
| [controller](decisions/controller.md) | Where is the configuration kept? | Paxos in memory | Exclusion after 1.9 s |
| [control-relays](decisions/control-relays.md) | How do the controller and the launcher reach 1,000 machines? | Through one relay for each 32 | 68 connections and 325 packets/s, against 1,000 and 5,005 |
| [overload-timeouts](decisions/overload-timeouts.md) | How does a run survive agents that wait for their cores? | The silence timeouts follow the event delay of many machines | No false exclusion with 31 machines a core |
| [control-plane-simulation](decisions/control-plane-simulation.md) | How are the launcher and the agents simulated? | Their own code, behind one `Platform` | 40 ms per schedule |
| [step-profile](measurements/step-profile.md) | What does a step's CPU time consist of? | Events, TCP and cold memory; no part is large | 777 s for a tenth of a night |
| [thousand-machines](measurements/thousand-machines.md) | What is serial at 1,000 machines? | 0.3 s at the start; the stop was cubic | With 300 strategies and default settings, ready after 7.6 s on 32 cores |
| [assignment-epochs](decisions/assignment-epochs.md) | How is an old writer fenced? | The epoch includes the assignment | |
| [session-placement](decisions/session-placement.md) | Where do sessions and replicas start? | Each session by itself, beside a replica | |
| [pacing](decisions/pacing.md) | Where does the tail of the commits come from on small machines? | A CPU quota; work that is ahead leaves the core idle | |
| [group-balancing](decisions/group-balancing.md) | Which machines do the busiest sessions get? | Those with fast flushes, and their neighbors leave | A night on 60 machines is 11% shorter |
| [colocated-paths](decisions/colocated-paths.md) | Which sessions should share a machine? | The two paths of a strategy, until the run waits for them | A fifth fewer bytes on large clusters, and 2% on 131 machines |
| [secondary-instance](decisions/secondary-instance.md) | Can a second instance of a session replace the round trip? | Built and removed | A step 23% shorter, but a night only 5% |
| [session-moves](decisions/session-moves.md) | How does a session move without stopping? | A follower, and a verified pause | |
| [lone-survivor](decisions/lone-survivor.md) | Is the last disk of a group complete? | If the stream's living writer confirms it | |
| [unseen-rebuilds](decisions/unseen-rebuilds.md) | How does a reader or a launcher learn of a rebuild that it missed? | From most voters, which flush it first | |
| [machine-losses](measurements/machine-losses.md) | What do lost and replaced machines cost a full night? | A tenth cost 2%, in the middle and late | 867 s; 885, 933 and 1,235 s with a tenth, a zone and a third lost. Later 691 s, and 703 s with a tenth |
| [single-faults](measurements/single-faults.md) | How long does one fault stall other machines, what limits a copy, and what does a late loss cost? | Under 0.7 s on machines with room; the new replica's core; restarted replays | 28 of 29 faults; one of 1.5 s |
| [changing-machines](decisions/changing-machines.md) | How do machines join and leave? | By new configurations; voters by joint consensus | |
| [worker-resources](decisions/worker-resources.md) | Which processes and descriptors does a strategy need? | Its two audits share a process | 5 processes and 20 descriptors, from 6 and 36 |
| [batches](decisions/batches.md) | How do 10,000 strategies fit one machine? | In successive launches | |
| [sweeps](decisions/sweeps.md) | How do many days and seeds run? | As child runs; on a cluster all at once, each on a part | 0.41 and 0.35 of the time in turn; the target is a third |
| [redirected-paths](decisions/redirected-paths.md) | What does a strategy read at an absolute path? | Its snapshot, through a seccomp listener | 2 us become 50 us for each lookup |
| [session-interception](decisions/session-interception.md) | Can absolute paths do without the listener? | No: mounts, Landlock and a later check each break a promise | 3 us become 16 us for each lookup |
| [gray-failures](decisions/gray-failures.md) | What shows a broken link? | Retransmission timeouts | Exclusion after 2.5 s |
| [recovery-time](measurements/recovery-time.md) | How long does a kill stall a night? | Longest for a host | 2.4-3.4 s |
| [event-loop](decisions/event-loop.md) | Why not Boost.Asio? | A replacement would gain nothing | 6 system calls per round trip against 8 |
| [scheduler](decisions/scheduler.md) | Which thread runs where? | One scheduler per machine | |
| [lanes](decisions/lanes.md) | How are wake-ups kept local? | Polling lanes. **Superseded** by [scheduler](decisions/scheduler.md) | 9 us per remote wake-up |
| [core-layout](decisions/core-layout.md) | Should threads be pinned? | Yes. **Superseded** by [scheduler](decisions/scheduler.md) | 15.1 to 11.3 s |
| [run-directories](decisions/run-directories.md) | How is another run's replica detected? | A file named by run and group | |
| [stored-formats](decisions/stored-formats.md) | How can formats change? | Tagged member lists | Decoding 19-20 to 34-37 ns |

## Speed of whole runs

| Entry | Question | Answer | Main figure |
|---|---|---|---|
| [night-speed](measurements/night-speed.md) | What limits a night? | Dependent commits | 541-621 s at 56cc7ec |
| [profile](decisions/profile.md) | How is a run's time measured? | Open intervals and histograms in shared counters | |
| [night-shapes](measurements/night-shapes.md) | Which other shape of the night is worst? | All instruments, whose steps waited for the gateway | 113 to 28 us per step |
| [four-cores](measurements/four-cores.md) | Did shorter rounds slow a machine with 4 cores? | No, although it makes 5% more rounds | 18.7 s against 19.3 at 704fc3c |
| [night-profiles](measurements/night-profiles.md) | Where does the night's time go? | The profile after each large change | |
| [one-machine-nights](measurements/one-machine-nights.md) | Where does a full night on 32 cores spend its time? | The profiles of its full nights | |
| [feed-traffic](measurements/feed-traffic.md) | What does a cluster send, and what did each change save? | Over four fifths was the feed | 12.1 GB instead of 23.3 |
| [multicast-namespaces](measurements/multicast-namespaces.md) | Does a lossy multicast night work on 100 machines? | Yes, as namespaces | The exports of one machine |
| [host-cost](measurements/host-cost.md) | What do hosts cost on small machines? | The relay and the books | 45% and 42% |
| [step-profile](measurements/step-profile.md) | What does a step cost now? | See its profile by stage | |
| [many-machines-as-processes](measurements/many-machines-as-processes.md) | Do connections per machine grow? | Only on the feed's replicas, the coordinator and the controller | 42 on the median machine |
| [backtest-speed](measurements/backtest-speed.md) | What limits a backtest? | Books, copying and cold state | 1.2 to 1.4x hftbacktest on 2,000 instruments, by inference |
| [parts-and-commands](measurements/parts-and-commands.md) | Has any part or command become slower since 5b9f063? | Alternating runs on idle VMs | Four regressions fixed; one not explained |
| [wall-clock](decisions/wall-clock.md) | How does `live` sustain 4 M messages/s? | Feed shards and several relays | At 2 M messages/s, feed p50 4.8 ms and p99 11 ms |
| [many-machines](decisions/many-machines.md) | How are nodes placed? | All paths on each worker. **Partly superseded** by [feed-distribution](decisions/feed-distribution.md) | |
| [predicted-night-profiles](measurements/predicted-night-profiles.md) | Where does a night with predictors spend its time? | The profiles of its full nights | |
| [small-machines](measurements/small-machines.md) | Is a night faster on 132 machines than on 36? | No; the slowest link of a busy session sets the pace | 78 to 94 s against 81 to 87 s |
| [one-machine-6e18345](measurements/one-machine-6e18345.md) | Is one machine faster than at 25c739a? | Only with few cores or few steps. Its figures are superseded | Full nights of 465 to 513 s |
| [commit-hops](measurements/commit-hops.md) | Where does a commit wait? | Half of its time for the cores of relays and replicas | Six cores instead of four: 2 to 19% less time |
| [night-profile](measurements/night-profile.md) | Where does a small night's CPU time go? | Half is in the kernel; the rest is flat | Switches and wake-ups 15%, delivery 4.8% |
| [new-commands-as-a-user](measurements/new-commands-as-a-user.md) | Do snapshots and the new commands follow their docs? | After six fixes | |
| [performance-25c739a](measurements/performance-25c739a.md) | How fast was release 25c739a? | Superseded for nights; the last figures of the parts | A full night in 427 to 521 s |

## Strategies

| Entry | Question | Answer | Main figure |
|---|---|---|---|
| [python-strategies](decisions/python-strategies.md) | How does Python run? | Embedded in an optional library | 1.56 M empty callbacks/s |
| [strategy-builds](decisions/strategy-builds.md) | Which files are in a build? | Traced and scanned ones. **Partly superseded** by [snapshots](decisions/snapshots.md) | |
| [snapshots](decisions/snapshots.md) | How does a strategy see its files? | A private real tree; the kernel reports what the constructor reads | |
| [python-templates](decisions/python-templates.md) | How is Python made cheap? | A template imports a script's leading libraries | 427 to 84 CPU seconds |
| [shifted-clock](decisions/shifted-clock.md) | How is a seed from the time exposed? | Only replays are shifted, while they only compute | |
| [strategy-isolation](decisions/strategy-isolation.md) | Whose failure is it? | Attributed per call | |
| [strategy-checks](decisions/strategy-checks.md) | How is a failed check stored? | The first is an output | 4-10 ns per passing C++ check |
| [worker-template](decisions/worker-template.md) | How do workers start? | Forked from a template | 1.0-1.1 to 0.4-0.6 s |
| [input-checks](decisions/input-checks.md) | When are times checked against the tape? | Before the run, up to 256 MiB | |

## Verdicts

| Entry | Question | Answer | Main figure |
|---|---|---|---|
| [verdicts](decisions/verdicts.md) | How is the first difference found? | By digests at marks | 36 core-seconds against 4,800, estimated |
| [reconciliation](decisions/reconciliation.md) | What proves `environment`? | Replay and audit as followers | |
| [thread-pool](decisions/thread-pool.md) | Do parallel loops keep their threads? | Within a scope | The portfolio takes 2.3 s instead of 4.5 |
| [wrong-verdicts](decisions/wrong-verdicts.md) | What may a verdict rely on? | Only the scanned records | Before: 32 of 84 wrong on a running run |
| [actionable-verdicts](decisions/actionable-verdicts.md) | Which event does a verdict show? | The racing fill, with a command that stops there | |
| [ranking](decisions/ranking.md) | How is `environment` ranked? | By ratios of `live` to `sim` | Blind: 11 of 15 defects in the first 10 of 300 |
| [verdict-speed](measurements/verdict-speed.md) | What delays the last verdict? | The largest strategy | Longest thread 1.19 to 0.40 s |
| [verify-speed](measurements/verify-speed.md) | Why was `verify` slow? | Each session built its books | 6.8-9.2 to 2.1-2.4 CPU seconds |
| [remote-exports](measurements/remote-exports.md) | What limits an export from a cluster? | One request at a time | The feed 8.9 to 3.6 s |
| [verify-and-export](measurements/verify-and-export.md) | What limits them on a large night? | Formatting rows; `verify` has no single gap | `export` 2.6 to 0.85 s |
| [production-import](decisions/production-import.md) | Does the simulator agree with a real session? | Its orders run on a cleaned tape | |
| [firm-portfolio](decisions/firm-portfolio.md) | What do all strategies do together? | Their reports are merged while the run runs | 42% of the filled shares did not exist for all |

## Building and testing

| Entry | Question | Answer | Main figure |
|---|---|---|---|
| [promise-check](measurements/promise-check.md) | How are promises checked independently? | A recording plugin and a checker | 3 wall-clock defects at first |
| [check-of-corrected-verdicts](measurements/check-of-corrected-verdicts.md) | Do the corrected verdicts hold for another tester? | Mostly; the entry lists what did not | |
| [check-of-replaced-tests](measurements/check-of-replaced-tests.md) | Are the replaced fault tests as strict as before? | Not all were | 6 of 10 tightened |
| [promise-check-after-redesign](measurements/promise-check-after-redesign.md) | Do the promises hold with handovers, moving replicas and recomputation? | Recorded runs under combined faults | 5 defects, 4 of them after a rebuild |
| [second-promise-check](measurements/second-promise-check.md) | Do they hold with the lone survivor, control relays and the packed feed? | Recorded runs, with the disks of all machines | 4 defects; all 7 planted bugs caught |
| [third-promise-check](measurements/third-promise-check.md) | Do they hold with early turns, late commits and unseen rebuilds? | Held writes, and power losses of separate machines | No defect; 3 tests corrected |
| [fourth-promise-check](measurements/fourth-promise-check.md) | Do they hold when separate machines are partitioned, and does only `live` receive its defects? | Recorded strategies and outside clients | A wrong verdict from clock offsets; a halted session lacked its last messages |
| [scale](measurements/scale.md) | What do small tests miss? | A stale journal reader | 12 of 102,400 seeds |
| [intermittent-failures](measurements/intermittent-failures.md) | Are rare failures product faults? | Some; others are test races | 13 failures in 42,100 C++ runs, then 0 |
| [two-cores](measurements/two-cores.md) | Do the tests pass on 2 cores? | Those of the release build do; the build, lint and sanitizers were not run | 79 minutes, as the sum of 10 shards |
| [review](measurements/review.md) | What did a model's review find? | Defects in the ring and `verify` | 3 defects |
| [test-build](decisions/test-build.md) | Where do planted bugs go? | Separately compiled objects | |
| [system-libraries](decisions/system-libraries.md) | Use libraries that link only dynamically? | No | |
