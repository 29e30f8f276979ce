# The feed's tree for a whole day and 1,000 machines

## Problem

[A full night on 131 machines](../measurements/feed-traffic.md#the-full-night-differs) read 79,000 slices from the journal instead of their leaders, as whole partitions. Besides, several servers had connections or messages for every machine:

| Server | Grew with | Now |
|---|---|---|
| The three replicas of the manifests | Each publisher, and each multicast host | One publisher. The others form a tree with 12 children each |
| The feed's replicas | Each gateway that had ever restored a book | The first group of publishers, at most 128, and restores while they last |
| The coordinator's connections | Each gateway and live host | Each live host |
| Its messages | Up to four a second to and from each live host | At most 128 polls a second, each with its report |
| A replica's peers | Nothing, but each sent 80 reports a second | 5 while its streams only grow |

## Holding the day

| Option | Decision |
|---|---|
| Evict the highest slices instead of the lowest | Not built. Every host reads the whole day, so some would still miss |
| Spill led slices to a file | Not built. Its writeback would share the disk with commits, and only clusters of under 30 machines need it, whose machines each want most of the feed anyway |
| The replicas filter sections themselves | Not built. The three replicas of the busiest instrument would serve most of the cluster |
| **Groups of 128 instead of 32** | Chosen. On 131 machines a leader holds 80 MB instead of 280, and two whole copies travel instead of five |

Slices for a lagging consumer now take at most half of the cache, because the slices to lead displaced them and they were fetched twice.

A child gave its parent 0.5 s, also while that was waiting for its own parent or the journal. The journal was then asked for the same records by every member. A waiting parent now sends a notice every 0.2 s, and the child
waits for up to 3 s while those arrive. A machine that stops still costs the others 0.5 s.

## Manifests

They come from another publisher than the chunks, except by chance, and carry a checksum. A child also follows the journal while its parent is silent for 2 s. It does so too after 10 s without a manifest, because a parent
that is cut off from its own sources would otherwise send notices for ever.

## The coordinator

With unicast no host waits for the engines' window, so that may lag. A host's last report is a lower bound of its position, and the coordinator asks again only when the window reaches it. In the unit test, 1,000 hosts that all advance
together leave the window at most 17 slices behind.

## Gossip

Each append carries the writer's commit length, so a replica needs its peers' votes only for a stream's last record. Reports of mere growth now wait 400 ms. A replica whose reader waits for that record sends a full report, which the peers answer at once.
In the simulation a replica sends at most 24 reports in 4 s instead of 320, and the last record of an idle writer still reaches a reader within 50 ms.

## Late starters

In the full night a basket waited 34 s for its snapshots. It asked for over a hundred partitions in turn, and each needed a restore in its engine. It now asks all engines at once. The gain was not measured.

## Not built

- The coordinator has one idle connection for each live host, and an engine one for each gateway that has used it. Both follow the number of strategies once each has a machine. A report through the agents' relays would remove the first.
- A publisher that has once read the journal keeps those connections.
- A restore reads its checkpoint from the journal, as whole records. An engine's restore reads everything there.
