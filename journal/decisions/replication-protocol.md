# Replication protocol

## Problem

The busiest strategy makes about 0.8 M commits in series, so each 0.1 ms per commit costs 80 s of a 400 s night. A
commit needs two flushed copies. Any replica can return with an empty or old disk, and cannot tell that it has. Clients
have no threads, and are often blocked elsewhere right after a commit.

## Options

Only the chosen options were built. The others were rejected by analysis, unless a test is named.

| Question | Options | Choice |
|---|---|---|
| Who orders a stream? | An elected leader: 4 message delays, and an election when it dies. The writer: 2 delays | The writer, since each stream has only one |
| How does a new writer adopt a tail? | Overwrite the log under the new epoch, which must be atomic for any length. Keep a history of epochs and truncate only at a conflict | The history. A copy can stop anywhere and leave a valid log, and records carry no epoch |
| Who repairs a lagging replica? | The writer, which must then keep its records and stay alive. The peers | The peers. Recovery, gaps and adoption share one transfer mechanism |
| How do readers learn of a commit? | A commit message: 3 more sends and wake-ups per commit. Only with the next append: an idle writer hides its last commit. Gossip of votes | The next append, and gossip every 25 ms, which also batches the followers |
| How many peers does recovery need? | One, or both | Both. After a commit on A and B and a rollback of A, A and C look as if it never happened. The model fails with `RECOVER_FROM_ONE_PEER` |
| How does a reader leave a paused replica? | Read from all three: 3x the traffic. Repeat the read after a timeout: 3x whenever the stream is merely idle | After the timeout, ask the others only whether they have the record |

The price of recovery from both peers: if two replicas have restarted, the group waits for all three.

## Wrong guesses

- **Recovery from both peers is enough.** A acknowledges a record, loses its disk, and recovers from peers that have not
  received it yet. Then B acknowledges, and the writer commits one copy. Replies therefore count only between replicas
  that agree on each other's incarnations. Connections are ordered, so these are sent only when they change. The model
  fails with `IGNORE_INCARNATIONS`.
- **A record on two disks is committed.** Not if one copied it after promising a higher epoch, whose writer may have
  chosen a log without it. The model fails with `VOTE_AFTER_HIGHER_PROMISE`.
- **A reader never has to write.** If a writer fences and dies, and the replicas restart, nobody can tell whether the
  tail is committed. The reader then finishes the takeover. The simulation provokes this, and reached it 352 times in
  1,100 seeds.
- **A writer that is still fencing may always retry with a higher epoch.** A rejection is immediate and a promise takes
  a flush, so two writers outbid each other forever. This was the one fault that the simulation found: 5 of the first 300
  seeds made no progress, with 2,285,174 retries in all. A writer now yields when a replica that had accepted it is taken
  by another writer: 1,726 retries and no failure on the same seeds.
- **40 ms without a reply means a stalled replica.** With 257 sources on one connection, it usually means a queue. The
  timeout now starts at the replica's last reply to any source. Found by rereading, and not measured.

## Evidence

- Simulation: seeds 0 to 1,099 pass, in 14 s of CPU time. They include 17,548 recoveries, 2,092 power losses inside a
  file operation, 422 truncated tails and 126 adoption timeouts. Seed 0 catches each of the three planted bugs.
- With the incarnation check removed from the client, the first 300 seeds still pass: the race is too narrow for them.
  The scripted `DiscardsAcknowledgementOfReplicaThatLostItsDisk` fails, as does the model.
- Spin: 1,856,798 states without an error, for one restart of one or all replicas with one disk rolled back or wiped.
  The model has one record and atomic transfers; only the simulation covers partial transfers and repeated faults.
- Serial commit p50, alternating with a minimal program that only sends, flushes and acknowledges, on 2 cores at a load
  average of 10: 390, 380 and 362 us against 320, 340 and 314 us. Two earlier pairs gave 1,060 against 402 us and 338
  against 361 us. For both programs p99 was 9 to 16 ms, which is waiting for a core.

## Open

`append_record` hands each record to three sockets before it returns, because its caller may then sleep. In those runs a
pipelined 64-byte record cost 13 to 16 us of CPU time in the client and 2.2 to 2.7 us in each replica, and the group did
19 to 28 k records/s. The night's 100 k records/s are separate commits anyway. Millions of records a second need a call
that appends several; the message and file formats already carry batches.
