# Finishing and reading with two replicas

## Problem

The protocol commits on two replicas, but the code around it needed three. A local reader failed on one directory that it
could not open, so every verdict was `incomplete`. A reader on a cluster started real replicas, whose recovery waits for
both peers. The launcher stopped when a lost machine's replica had no other machine.

## Readers

| Option | Result |
|---|---|
| Let a replica serve reads before it has recovered | Not built. It adds a state to the protocol, and readers would still write to the disks and take turns |
| Send the file reads of the local reader over the network | Not built. Scanning a killed replica takes one round trip per frame, in each reading thread |
| Copy all files first | Not built. It moves up to 45 GB before a night's first verdict |
| A read-only server per directory, which scans locally and serves stream states and records | Chosen |

Local and remote readers share `prove_commits`. The remote one must also decide when to stop waiting. A seal on one disk
is not enough by itself, because a successor of its writer may have replaced it; a seal that the replica knows to be
committed is. Finished runs also open streams that do not exist, which would have waited for the lost machine's timeout.
Two replicas that were shut down now settle those.

The new reader has no prefetch, and a server decompresses on one thread. Its speed on a real network is not measured.

`lomond collect` writes one copy in the format of a backtest. Copying the replicas' files would take three times the space,
and would copy their damage too.

## The third copy

A replica moves by itself only while both peers are reachable and have recovered. Otherwise it retries its own disk.

Without a spare, an abandoned replica still has to run somewhere, because its peers recover from it. Letting them skip it
would weaken recovery, and the next restart would stop the group. It therefore shares a machine as a last resort, which
only the operator can permit, and it moves away as soon as it can.

## Wrong guesses

- The first version moved a replica to any spare that was not yet declared lost. A test whose spare had never started
  showed the result: the real disk was abandoned for a dead machine, and the error named the spare. A target must now be
  answering heartbeats.
- A permanent loss looked like one more action for `random_events`. That would have changed every existing seed, and any
  later restart of a peer stops the group by design. Separate schedules without such restarts cover it. With
  `commit_on_one_acknowledgement` planted, the simulated one finds a lost commit within 6 seeds.
- Moving the run lock to a file was not enough for NFS. `lomond status` also tested the launcher's process ID on its own
  machine. The length of the locked range now carries that ID. No test has run on NFS itself.
