# Independent review

A model that wrote none of the code read the verdict logic, the session runtime, the matcher, the codecs and the I/O
layer, and then used the program as a new user without root. It did not read the replication state machines, the feed
receiver or the outside clients' gateway.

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
