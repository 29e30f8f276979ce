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

## Against the release

131 one-core machines and a launcher with 8 cores, `bench/night.py --scale 0.05 --seed 7611 --no-kills`, one run each in the order of the columns. Every verdict was correct. a7ea89b6 has [the packed feed](../decisions/packed-feed.md),
[the larger groups and slower gossip](../decisions/feed-at-scale.md), and also the pacing and fewer hedged rounds of [pacing](../decisions/pacing.md). Its first run was also the machines' first, and so paid for their first touch of memory.

| | a7ea89b6 | That, with three copies from the sequencer | 5b9f063 |
|---|---|---|---|
| Last verdict, s | 81.7 | 82.4 | 190.5 |
| GB sent; forwarded by publishers | **12.06**; 5.61 | 12.05; 5.65 | 23.35; 10.45 |
| Million packets | 7.83 | 7.27 | 14.93 |
| CPU seconds of the machines, with their tunnels | **4,175** | 3,950 | 6,055 |
| Of the nodes | **2,050** | 1,906 | 2,231 |
| Replicas; hosts; publishers; gateways and engines; workers | 620; 608; 138; 221; 453 | 577; 590; 98; 194; 437 | 494; 757; 203; 312; 452 |
| Log writes, M | 4.31 | 4.09 | 3.41 |
| Slices that a parent did not supply; handovers | 811; 89 | 307; 91 | 751; none, but 90 forced moves |

**Bytes fell by 48%, packets by about half, the machines' CPU time by 31 to 35% and the nodes' by 8 to 15%.** So half of the bytes is nearly reached, and half of the CPU time is not. No full night was run with these changes.

After 33 s of the second run, hosts had received 852 MB from replicas, probably nearly all for restores of books. Those now take only the checkpoint from the journal, and the rest as sections from their publisher.
On 12 namespace machines where every strategy starts late, alternating runs sent 898 and 821 MB instead of 962 and 1,180.

At that time, one publisher had at most 303 connections to other machines, counting both directions, a replica 223, the coordinator 209, an engine 83 and a host 38.

## What stands in the way of half the CPU time

| Cost | Cause |
|---|---|
| Replicas and relays are two fifths of the nodes' time, and most of the tunnels' | Each machine has two busy sessions and its own rounds, at about 140 us of a replica for each log write, four fifths of it in the kernel. The release shared each flush among more sessions, and its busiest session's commits took 3.2 ms instead of 2.3 |
| Hosts and gateways build three sets of books | They are separate on purpose, and [each is limited by memory](../decisions/book-building.md#with-a-nights-books) |
| Workers are a fifth | They do the same steps as before |
