# Matching in the gateway's process

## Problem

At 5b9f063 every match request was a message to an engine. On 500 one-core machines 90% of them left the session's machine, and the slowest sessions
waited up to 0.9 ms per step for the gateway. On one machine, gateways and engines together took 1,906 of the night's 7,875 CPU seconds, mostly for sockets and wake-ups.
[Copies in engines](engine-routing.md) could not help a machine without an engine, and 40 engines cannot be on 300 machines.

## Options

| Option | Decision |
|---|---|
| One more engine process beside each gateway | Not built. It removes the round trip, but keeps two context switches and four system calls per step, on the session's only core |
| The gateway maps the images of the engines on its machine | Not built. It serves only one large machine, and needs a protocol that pins slices across processes that can die |
| The gateway maps a host's images | Rejected. `live`'s books would check themselves, and the `sim` host can be on another machine |
| The gateway copies all instruments of its sessions, and engines match nothing | Not built. A basket on 500 instruments with two steps a minute would double its machine's book building |
| The gateway copies whole partitions (973d7f1) | Replaced once chunks were stored by instrument. On 36 one-core machines whose hosts ran at their own pace, such copies added 1.1 GB to 2.3 GB of traffic. A basket's machine dropped and restored 1,400 of them |
| **The gateway copies the instruments whose requests pay for them** | Chosen. It is the earlier rent-or-buy rule, moved to where the demand arises |

The rule now needs no messages, so the preferred engine, the demand probes, the copies in engines and the choice of standbys are gone. A failover is a copy that starts at once.

A copy follows the gateway's sessions and not the coordinator's window. On a large machine one gateway with several threads shares one copy, where several gateways would each build the busy instruments.

## Questions for separate machines

With as few engines per machine as on 500, how long does a busy session still wait for its gateway? What does a copied message cost on a one-core machine?
