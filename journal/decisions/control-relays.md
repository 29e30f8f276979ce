# Relays for the control plane

## Problem

The controller and the launcher each had a connection to every machine. At 1,000 machines the controller handled 4,000 packets a second, and 6,500 saturate a small virtual machine. Each
broadcast, the builds included, left its sender 1,000 times, and a former controller kept all its connections.

## Options

| Option | Decision |
|---|---|
| Fewer heartbeats in a large cluster | Rejected by arithmetic: a lost machine must be noticed within 1.5 s |
| Gossip, as in SWIM | Not built. The policies need every machine's report, and the launcher its progress, so both would still need a tree |
| A tree of agents that aggregate reports | Not built. It makes bytes constant too, but every report needs a merge rule, and a parent's failure needs a protocol |
| **Relays that carry opaque connections** | Chosen. One mechanism serves the controller, the launcher and every query, and an agent cannot tell a relayed connection from a direct one. A failure is a reconnection, which both already handle |

A relay is only an optimization: after a timeout the client also connects directly, and keeps whichever answers first.

## Measurements

The busiest machine or the launcher in the [simulation](control-plane-simulation.md) at d99aa6b2, over two quiet seconds of a run with 10 strategies. Packets are those with data, in both directions.

| Machines | Direct: connections | Packets/s | kB/s | Relays: connections | Packets/s | kB/s |
|---|---|---|---|---|---|---|
| 100 | 100 | 662 | 53 | 67 | 414 | 51 |
| 300 | 300 | 1,505 | 119 | 68 | 326 | 103 |
| 1,000 | 1,000 | 5,005 | 336 | 68 | 325 | 287 |

The 68 are those of a machine that is the relay of both clients. Relays add 60 to 70 ms to the simulated start-up. [Processes](../measurements/thousand-machines.md) have the real figures.

## Wrong guesses

- **Timers that fire at the same time share a packet.** The loop flushes output between two timers, so the launcher still sent one packet per machine: 2,069 a second at 1,000. One timer now sends all heartbeats.
- **A round trip through a relay can be compared with the median.** A relay with a slow link would have its whole block excluded. The client subtracts the time in the relay and twice the relay's own round trip, and adds the relays' median.
  That was not enough: with 1,000 agents on loaded cores, eight idle machines of one block were excluded at 6.2 ms against a median of 1.3, probably because their relay was late. A machine is now compared with its block too,
  so a slow link that a whole block shares goes unnoticed.
- **The fallbacks cost little.** On a saturated machine with 1,000 agents all heartbeats were late, and the busiest agent had 1,870 connections. The simulation showed that each voter that forwards them connects to every machine. Only 32 in each interval are forwarded now.

## Not built

- Bytes at the busiest machine still grow, by about 260 per machine and second. Reports could omit what has not changed.
- While machines are late or lost, the controller and the launcher each try a direct connection to every one of them.
- There is one level, so the clients have 128 connections at the limit of 4,096 machines.
- Builds above 16 MiB go to each machine directly, and the launcher buffers all copies.
- Readers and verdict tasks connect directly to the machines of the replicas and of the sessions. Their number follows the strategies, not the cluster.
