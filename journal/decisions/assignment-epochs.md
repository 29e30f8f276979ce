# Epochs from assignments

## Problem

After a pause of 5 s of one `lomond node` process, a correct strategy was halted for good. The paused agent could not suspend its host, the launcher started a second one, and
each worker outbid the other's fence when it restarted. The fourth exit counted as a failure of the session. The lease that should have prevented this needed a running
process and a running clock on the very machine that was suspected.

## Options

| Option | Consequence |
|---|---|
| Check the lease in every node instead of the agent | It fixes the paused agent. A paused virtual machine, whose monotonic clock stands still, still wakes with a valid lease |
| Do not count a fenced exit | No halt, but the two workers fence each other until one is killed, and each fence costs a recovery |
| Add an assignment to `Epoch` | Right, but it changes every frame of the journal and every reader of it |
| **Put the assignment in the high bits of the epoch number** | The same order, and no format change |

Earlier releases used nanoseconds since 1970, which are below 2^62. New numbers are 2^62 + assignment * 2^30 + milliseconds since the machine got the assignment.

## Details that mattered

- The low bits still come from a clock. With a constant there, a restarted worker ties with its dead predecessor, and loses half the time to a fence that reached only one replica.
  One assignment has one machine and one boot, so its monotonic clock is enough.
- The host ends, not the worker. A worker's exit status can be forged by its strategy, while the relay, in the host, sees the fence itself.
- Replicas had the same flaw: one that restarted outbid any incarnation. They now use the same numbers. Their random increment had 32 bits, which would have reached into later assignments.
- With both, leases protect nothing. They were deleted with the suspension of nodes, and with the step that stopped a replica before it moved.
