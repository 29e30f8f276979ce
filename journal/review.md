# Independent review

A model that wrote none of the code read the verdict logic, the session runtime, the matcher, the codecs and the I/O
layer, and then used the program as a new user without root. A second model then read the replication state
machines, the deployment, the feed receiver and servers, and the outside clients' gateway; its findings start at
[Unreachable machines](#unreachable-machines).

## Runs from different builds

The venue and the bundled strategies are part of the program. A reconciliation under another build therefore ran neither
session's code, and a changed bundled strategy was reported as nondeterministic.

| Option | Outcome |
|---|---|
| Archive the 7 MB executable and reconcile with it | Rejected: the child's request would become a stored format |
| Make every comparison across builds `incomplete` | Rejected: `identical` and a direct `venue` finding need no simulation, and an upgrade is checked with them |
| Record the executable's hash, and discard only findings that rest on this build's recomputation | Chosen |

`environment` stays valid across builds, because one program has then reproduced both runs. A hash of the file also
refuses to resume after a harmless rebuild. A version number would not, but someone must remember to raise it.
`--allow-different-build` leaves that decision to the user; without it an upgrade would strand a stopped venue. The run
keeps its first hash, so later comparisons still treat it as another build's. `tests/fixtures` resumes a released run this way.

## Feed defects after the hash check

| Option | Outcome |
|---|---|
| Validate each instrument's keys when a slice is loaded | Rejected without measurement: a second pass over 64-byte events in every worker |
| Compare each key with its predecessor on delivery | Chosen: one predictable branch, not measured |

A repeated event now halts the session at its exact index. A reordering halts it at the late event, and a loss still gets
a range. The halt has its own cause, since `adapter` halts give `incomplete`, which would have weakened the verdict.

The halt exposed another fault. A halted session had no digest after its last mark, so up to 65,535 inputs were assumed
to be as referenced. A lost event that changed an order and then crashed the strategy could give `strategy`. The end entry
of a halt now has the digest. Unsealed and restarted sessions keep that gap, as `docs/guarantees.md` states; closing it
needs 8 bytes in every frontier.

## Halts on the wall clock

With the new halt, corpus seed 476 named event 3429 instead of 3430, for an acknowledgement that was "missing". It was in
flight when the session halted, so it had no stamp, and the reconciliation gave it a seeded delay that was shorter. By the
same mechanism a crash could give `adapter` or `venue` instead of `incomplete`, though none of about 95 planted
exceptions did. An order or report without a stamp now follows the last recorded input.

## Expectations that were changed after a failure

| Expectation | Finding | Change |
|---|---|---|
| A report that is 50 ms late is `environment` on the wall clock | Correct, and the index is exact. Nothing checked that the delay is visible | The histogram must have it, and only with that defect |
| Wall-clock report defects take their index from the defect's log | Correct and equally strict: an exact index that does not come from the diff | None |
| Reject reason `C` precedes `t` | Correct, but too loose: `C` was exempt at any time of day | `C` before the market close is a violation |
| The p10 lifetime is below 17 ms at 1/17 of the default rate | The scaling holds: 0.41 and 6.7 ms for deletes and replaces. The bound was 2.4 times the test's 7.2 ms | 3.8 to 7.65 ms, from the real 0.45 ms |

## Assumptions about the system

| Assumption | Finding |
|---|---|
| Flush and rename | The output directory's own entry was never flushed. It is now |
| `O_DIRECT` | Buffers, offsets and sizes are aligned to 4,096 bytes, and a refusal leaves `O_DSYNC` |
| Short transfers | Writes loop or stop the process, and short reads fail a checksum |
| Socket limits | One multicast group per socket, credit from the granted buffer size, and relay packets of 60 KiB |
| Processor and kernel | No `-march` flag or intrinsic. `epoll_pwait2` needs Linux 5.11 |

## Unreachable machines

The journal's proofs assume that one disk of a group is lost at a time. The launcher broke that assumption by itself: it
moved the replica of every machine that was silent for two timeouts to an empty spare, and forgot the old disk. With three
journal machines off for 8 s, a served session started again at sequence 1, although all three disks were intact. The
journal's simulation could not find this, because placement is outside it.

| Option | Outcome |
|---|---|
| Move a replica only if both peers have been ready under this launcher | Rejected: peers cannot become ready without the third replica, so a run could not resume with one dead machine |
| Record a move only after the new replica has recovered | Rejected: a launcher that dies in between returns to a stale disk without knowing it |
| Refuse a move while a peer is unrecovered | Not enough alone: of two simultaneous losses the first would still move, and it may be the one whose disk survives |
| Also refuse it while a peer's machine is silent | Chosen. `placement.bin` version 2 lists the unrecovered replicas |

The cost is that a run stops for an operator when two machines of a group are really gone.

## Half-open connections

A machine that reboots within the timeout keeps its addresses and has forgotten its connections. A worker whose request had
been acknowledged only waited, so nothing provoked a reset, and the run hung until the test's timeout of 120 s. TCP keepalive
covers every protocol in one place, which application heartbeats would not. Its period is 10 s: at the 87,000 connections of
1,000 nodes, that is at most 17,400 probes a second.

## Other findings of the second reading

| Subject | Finding |
|---|---|
| Flush and rename | The entry of `journal/` in a run's directory was never flushed. It is now. No test shows it: the tests' power loss keeps directories |
| Replica, writer and reader; feed receiver | No defect found by reading |
| Short reads | `FileDisk` takes a short read or `EIO` for damage, and repairs from the peers. That is safe, and counts as the group's one faulty disk |
| `O_DIRECT` | A device with blocks above 4,096 bytes would accept the flag and fail the write. The replica then stops with the file's name |
| Wire layouts | All offsets and lengths agree with the fact sheet that was compiled from Nasdaq's specifications |
| ITCH operational halts (`h`) | They reach the feed but do not stop matching |
| Failed logins | They are delayed, not refused: a lockout by user or address would let anyone on the machine shut a trader out |
| Python plugin | Hashing its file would make machines without Python a different build. Both files embed a digest of its sources instead |
| Modify Order | Order Modified is stored as a Replaced that keeps its token, so the strategy API has no report type that no strategy can receive. OUCH has no reject for it, so a refusal states the unchanged order |
