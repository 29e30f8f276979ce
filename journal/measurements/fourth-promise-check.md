# The promises, checked with partitions between separate machines

A model that wrote none of the product checked the changes since c61c2e72. It wrote three of the four fixes below. *The final program* is that of 46684ef7; 237b14fc only renames.
Local runs shared a 32-core machine whose load average was up to 380, so this entry has no timings.

## Defects

| Defect | Since | Fix |
|---|---|---|
| [Correct strategies got `adapter`](../bugs/cluster/lagging-clock-gave-adapter.md) on a machine whose clock lagged by 10 ms | Before c61c2e72 | d6ef543b |
| After a partition, [a halted session's export lacked 1,359 messages](../bugs/journal/returned-disks-were-not-read.md) that its client had received, although their disks had returned | Before c61c2e72 | 1c35e052, for `export` only. The summary, `diff` and bundles still end at the halt |
| With two rebuilt groups, that fix chose the halted copy again | 1c35e052 | 94454c48 |
| [A string constant that named a file of `/proc`](../bugs/strategy-process/string-constant-named-a-proc-file.md) rejected its strategy | Before c61c2e72 | be79440c |

## Separate machines

Ten one-core virtual machines held the cluster, on disks that drop unflushed writes at a power loss. An eleventh had the launchers and four outside clients, and a twelfth four more clients.
Nine recording strategies ran in virtual time, with predictors and on the wall clock, beside `lomond serve`. `failure_timeout` was 4 s, or 30 s on the wall clock.
While every machine was cut off from the others, each delivered input had to be on two disks. Finished runs got the whole check, against a local run without faults.

| Commit | Faults | Strategies | Outside clients |
|---|---|---|---|
| 30c69e86 | A minority with the controller; three machines that cannot send; three that cannot receive; three against three with four that reach both; five against five; all cut off, and two power losses | Pass in virtual time, with and without predictors. The first defect on the wall clock | All eight sessions halt at the split into halves, as documented. Seven have every message; one shows the second defect |
| 30c69e86 | The gateways' machine and a replica are cut off, and the former loses power; replies to a client are lost; all ten lose power | The first defect again; only the wall clock ran | Pass |
| Before d6ef543b landed, with its fix | Clocks set 150 ms back on three machines, and 100 ms forward on two | Pass, in two runs on the wall clock | |
| The final program | A minority with the controller, which then loses power; three that cannot send; five against five; all cut off, and two power losses. Two clocks lag by 50 ms | Pass in all three modes | Pass: 16 clients, 246,000 orders |
| The final program | Five partitions of 18 to 22 s, with the gateways and two replicas of a group on one side | | Pass: 40 clients |

The last row tried to repeat the halt, and did not: in four partitions, the gateways' side had most voters, and in the fifth no session's writer was lost. So only namespace machines have run 1c35e052.

After the power loss of all ten, one machine answered the launcher but not the controller for over a minute, in three independent runs. The venue stopped with status 3 and named it, and later resumed with every message.
That points to the network of that machine, which was not examined.

| Planted bug, beside the first row | Result |
|---|---|
| `commit_on_one_acknowledgement` | The disk check gives 19 violations. Its finished run passes, because the lost records are computed again |
| `reply_before_commit` | Clients find a sequence number that they have received missing at a login, also in the second row, where no session halts |

## Invariants 2 and 11

`tests/promises/test_path_isolation.py` compares what the strategies record, without predictions, with predictors and with `--predict-from`.

| Planted bug | `live` | `sim` | `replay` |
|---|---|---|---|
| The gateway's matcher adds a cent to one fill | Receives that price | Unchanged | Receives it too, because it repeats `live`'s reports |
| The receiver alters a chunk, or the host its books; with multicast and unicast | Receives the altered events | Unchanged | Receives the tape's events until its digest differs |

With the first and the last bug widened to `sim`, all 9 of their cases fail.

## The changes

| Change | Attempt | Result |
|---|---|---|
| The portfolio and the verdicts continue through rebuilds | Every checked run now compares the summary's portfolio with that of the stored run. Eight runs with random strategies, seven of which lost two groups' commits, were compared with a summary computed again | Equal. The analysis started again eight times |
| Longer timeouts under overload | The soak's new step `overload_cluster` raises them, and then loses the controller, a group or a partition's side | Pass |
| The merged balancer, deadlines in the gateway, late wake-ups of the local replica, both audits in one worker | Read, and the soak below | Pass |
| The second construction | 16 ways for a constructor to reach an original through a compressed path: links, a child, `chdir`, `dir_fd`, listings, a thread, one of several parameters | All replay after an edit; c61c2e72 fails 12 of the 14 that were compared |
| `backtest --feed-from` | From a run, a backtest and a copy; a late start; a missing symbol; another tape; its own directory | Equal exports, or status 2 |
| Edits of a sweep's cluster file | Four sweeps of six runs, in which machines are replaced three times and then erased, with an invalid edit between | Equal to local sweeps |
| Books without price levels | 60 random dense tapes | The reports and P&L that the matching oracle prints equal those of c61c2e72 |

Every test that changed since c61c2e72 was compared with its earlier version. One was weaker: since 95b53cec, any one host satisfied the test of dropped books. It requires both hosts again.
The others assert the new rule exactly, or went with their mechanism: `OffloadPolicy`'s unit tests, and the expected failure for an executed program, which is now a passing test.

## The final program

| Load | Runs | Result |
|---|---|---|
| The soak on one machine, on both clocks: without predictions; with each source; with 65 strategies | 40; 20; 2 | Pass |
| The soak on 8 or 10 namespace machines, with the new step `partition_cluster` | 20, of which 4 had predictors | Pass, with 230 disk checks, 60 handovers, 31 rebuilds and 189 moved streams |
| The soak on 237b14fc | 24 | Pass |
| Outside clients with two rebuilds, one or two groups, and mostly a killed gateway, on 237b14fc | 12 | Pass. The exports of all 12 halted sessions have every received message |
| `bench/night.py --scale 0.002 --seed 78 --hashes`, on 237b14fc | 1 | 2a0512a9d9ca1830, as with c61c2e72 |
| The stored fixtures of every release, and a new one of c61c2e72 | | Pass. The interrupted run of c61c2e72 also resumes, with that commit's exports |
| 170 commands on new runs and bundles of each of c61c2e72, 5b9f063 and 25c739a | | All statuses, exports and verdicts are equal. Texts differ for random strategies, and in wording from the two releases |
| The 185 regression scripts | | All pass. On 237b14fc, `truncated_copy_passes_verify` failed in its set-up, which needs one order of a parallel copy. That happened in one of three attempts with c61c2e72 too |

Every soak run also had to give the bytes of c61c2e72. `partition_cluster` fails with `commit_on_one_acknowledgement` in two of two runs.

## Not covered

- Multicast between separate machines, more than 20 machines, and a full night.
- The longer timeouts under real overload, and the balancer on really CPU-bound machines. The soak pauses processes instead.
- Partitions during a sweep, and outside clients' feed, GLIMPSE and OUCH 5.0 on separate machines.
- A wall-clock session that halts at a rebuild on separate machines, and a clock that jumps during a run.
- An independent model of matching. The oracle has the rules of an earlier release, and also disagrees with 5b9f063, so it served only to compare two programs.
- A disk that ignores `O_DSYNC`.
