# Which engine matches a request

**Superseded** by [gateway-copies](gateway-copies.md).

## Problem

At 25c739a a partition had one engine. On separate one-core machines each request was a round trip of 1.1 to 2.3 ms, whose two packets cost
100 to 200 us of a core at each end. The engine of a popular instrument got most of them. A paused engine stalled every session for 10 s. An invalid request
closed the channel that all sessions of a gateway share, and was resent for ever.

## Options

| Option | Decision |
|---|---|
| The planner replicates the partitions that look busy | Not built. It sees only the first 2 M messages and no step counts, and the busy instrument changes |
| Replicate the partitions with the most messages | Not built. Requests follow subscribers, and messages are what a copy costs, so this picks the worst ones |
| A warm standby for every partition | Not built. It doubles the engines' books on every night, to save a restore after a fault |
| An engine matches on its machine's host images | Not built. The venue would depend on the books that it is meant to check |
| Match requests over UDP | Not built. It would save the bare ACKs of connections that idle for 40 ms, but needs its own authentication, fragmentation and resends |
| **Each engine copies what its own gateways ask for most** | Chosen. It needs no agreement between nodes, because any engine gives the same bytes |

A machine's publisher already holds the chunks of every instrument that its sessions trade. A copy on that machine therefore costs CPU time, and network
bytes only for its restore.

## When to copy

It is a rent-or-buy decision. A request earns its partition 12 us for sharing a message, plus a quarter of the latency that the copy would save.
A slice costs 80 us plus 200 ns per message. The engine copies once the balance would pay for 16 slices, and drops the copy at zero. One rule thus covers a
remote home engine, a busy one and a slow one.

The first guesses were 20 us of benefit, and 20 us plus 100 ns of cost. In 0.5% of the reference night on 3 cores, one engine then made 262 copies, which
cost about as much as they saved. The present values come from the profile of that run; books with cold caches cost far more than in their own benchmark.

These are single runs of 0.5% of the news night with 80 strategies, in 12 network namespaces on 3 loaded cores. Each of 8 workers has an engine.

| Copies | Packets of the whole run | Gateways' CPU, s | Engines' CPU, s | Largest engine, MiB |
|---|---|---|---|---|
| Off | 1,385,063 | 3.9 | 4.4 | 60 |
| On | 1,266,636 | 2.7 | 6.5 | 146 |

The run has 104,000 exchanges. With half the slice size, 7% of 192,437 match requests left their machine, where home engines alone would give about 88%.
Elapsed time was 25 s in both rows, because a packet between namespaces is cheap. The gain in time on separate machines was not measured alone.

A gateway without an engine on its machine still pays one round trip per step, to as many engines as the step has cold partitions.

## Failures

A timeout per request was the first design. On paper it cascades: a standby that is restoring books times out too, and its own partitions then move.
Gateways therefore separate an engine that answers nothing from one that answers probes but not a request. The second kind moves only that partition, to at most two standbys.

An engine whose books lag answers each request in the end, which cleared its mark and stalled the next request again. It is now avoided for 10 s more.

With two of 40 engines paused for 8 s each, in 0.5% of the night with 60 strategies, the longest wait for an exchange was 0.54 s, against 0.09 s without faults.
1,000 seeds of the simulation with pauses, restarts and stuck books had no stall of 2 s.

Moving sessions away from a silent gateway was written too, and dropped before it was committed: the supervisor now restarts a paused process sooner than its timeout.

## On 132 separate machines

In 2% of the news night, 1.03 M of 1.64 M match requests were remote, since 40 engines cannot be local to every worker. Engines made 3,440 copies, and their CPU time
doubled. There were 1,478 failover requests without a fault, in a run that also reloaded 28,906 chunks for trailing windows. On 3 saturated cores, one engine likewise copied 252 partitions
of the basket night. The likely cause is that a wait for books on any busy machine counted as a slow home engine.

Latency now earns nothing between two engines of the gateway's own machine, and only beyond a factor of 4 between two remote ones. Copies are built at bulk priority.
These changes were not measured on separate machines by themselves.
