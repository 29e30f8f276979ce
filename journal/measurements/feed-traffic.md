# What a cluster sends

**The questions for separate machines:** how many bytes and packets do the changes below save on one-core machines against 5b9f063? Does the sequencer get faster if it sends one copy?
Namespaces count bytes, but their shared cores make the controller move sessions, and they have no tunnel.

## By kind

Temporary counters in the send calls, at 4edc6d1. `bench/namespace_night.py --workers 24 --journals 0 --mtu 60000 --scale 0.02 --seed 7411 --no-kills --strategies 55 --engines 7`, with 500,000 live orders. One copy of its feed has 145 MB.

| Kind | MB of 2,016 | Thousand messages |
|---|---|---|
| Feed from publishers to publishers | 718 | 16 |
| Feed from the sequencer, with checkpoints | 488 | |
| Feed from the journal to publishers; manifests | 173; 18 | |
| Feed from the journal to the launcher, for the portfolio | 160 | |
| Restores of gateways and engines | 85 | |
| Verdict tasks: session streams, and the feed around divergences | 93 | |
| Rounds; their acknowledgements | 72; 8 | 223; 211 |
| Session streams to replays, audits and the portfolio | 39 | 13 |
| Gossip, each message with a TCP acknowledgement of its own | 10 | 93 |

So the feed is over four fifths of the bytes, and commits are most of the 978,000 packets. Gossip was a fifth of those.

## The full night differs

Short runs had hidden two costs. A full night on 131 one-core machines at 704fc3c sent 468 GB, against 435 GB for the release. It had forwarded 238 GB after 555 s, where the release needed 193 GB for the whole night. One copy has about 7 GB.
These are the costs until then:

| Cost | Copies | Cause |
|---|---|---|
| The first placement | 17.5 | Computed. `live` and `sim` are on different machines |
| Leaders and engines | 5 | Five groups of 26 |
| 640 handovers | About 12, as the remainder | Each successor reads its instruments from the start of the day |
| 79,000 slices read from the journal, as whole partitions | About 6, from the replicas' sockets | A leader had to hold 280 MB in a cache of 256. Light sessions raced to the end of the day, so it evicted the lowest slices, which the slowest hosts still needed |

## Placement is no remedy

A copy of the packer in Python placed the strategies of seed 7101 on 131 machines. Cells are copies of the tape. Quoters and cancellers take most of the steps, which the planner does not know.

| Rule | Feed | Books of `live` and `sim` hosts | Machines with three or more sessions of quoters and cancellers |
|---|---|---|---|
| The present one, which counts partitions | 17.5 | 20.6 | 6 |
| Counting instruments | 18.1 | 22.2 | 5 |
| That, with five; twenty times the weight for the feed | 17.4; 15.8 | 20.4; 19.6 | 14; 30 |
| Both paths of a strategy on one machine | 12.1 | 24.2 | 28, with four |

**Wrong guess:** that counting instruments would group the strategies better. None of these was built: the last saves 5 copies, but builds more books and slows the busy sessions of 28 machines.
