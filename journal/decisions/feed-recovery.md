# Flow control and gap recovery

## Problem

In virtual time an engine publishes a window of 16 MB slices at once, into socket buffers that hold 100 to 1,000 packets, on
a machine where any process can stall for seconds. Injected loss must be recovered without turning overflow into more loss.

## Detecting gaps

| Option | Verdict |
|---|---|
| Sequence jumps, and a heartbeat after each chunk | At 5% loss, a chunk's last packet and its heartbeat are both lost in 47% of slices of 256 chunks (calculated). Each then waits for a timer |
| Manifests and a timeout | A host cannot tell a slow engine from a lost packet |
| **A progress report over TCP after each burst** | Exact, tolerant of reordering, and without a timer. Its acknowledgement is the credit, so lost packets do not consume credit |

Heartbeats remain for outside clients.

## Late and stalled hosts

With one send position per engine, a host that subscribes late gets its whole first window by TCP, and a small run never
exercises UDP. Each subscriber therefore has a cursor in the engine's packet log. Unicast mode and catching up are the same
code; multicast only advances several cursors at once.

## Batching

`UDP_SEGMENT` needs segments of equal size. MoldUDP64 packets end at message boundaries and have no padding, so the engine
uses `sendmmsg`. It costs about 6.5 us per packet here, including loopback delivery: 110 core-seconds for a night's 17 M
packets to one host, spread over the engines.

## What failed

6 M messages on 2,000 instruments, 4 engines and 4 hosts as threads on 2 shared cores, 5% loss. Single runs at a load of 3 to 9,
so only large differences mean anything. The minimum is 132 k packets per copy and about 30 k requests.

| Version | Multicast: packets sent, requests, TCP replays | Unicast: requests, TCP replays |
|---|---|---|
| First (b4aca37) | 429 k, 16 k, 2.0 k | 86 k, 18.0 k |
| Catching up gets all the credit; multicast waits 200 ms, not 20 | 293 k, 49 k, 6.4 k | |
| Re-request timeout 16 ms, not 4 | 364 k, 42 k, 5.7 k | 78 k, 14.7 k |
| The engine answers all waiting re-requests, not 64 per loop iteration | 361 k, 35 k, 2.2 k | 70 k, 9.4 k |
| Bursts of at most 128 packets; multicast pauses while a host catches up | 201 k, 35 k, 9 | 64 k, 2.8 k |

- The first version gave half of the credit to catching up and half to multicast. Both advanced at the same rate, so a host
  that fell behind stayed behind and received everything twice. That also hid most losses, hence its few requests.
- The needless retries looked like a timeout that was too short. Quadrupling it changed little: the requests were queued
  behind the engine's own bursts.
- Unicast still sends two requests per loss at this load. An adaptive timeout was not tried.

## Cost

CPU ns per message, 4 engines and one host that takes all partitions by multicast.

| Loss | Engines, in total | Receive thread | Consumer (copy and hash) | Requests per dropped packet |
|---|---|---|---|---|
| 0 | 156 | 57 | 17 | no requests |
| 5% | 165 | 67 | 15 | 0.99 |
| 30% | 281 | 193 | 19 | 0.96 |

On the wall clock each partition sends at least one packet per tick. For a tape of 4 M messages/s the receive thread needed
215 ns per message with 1 ms ticks (8% loss), and 80 to 122 ns with 4 ms ticks (0.1% to 15% loss); the engines needed 590 ns and
220 to 311 ns. The budget of one thread is 250 ns, so that rate calls for ticks of about 4 ms. The two shared cores could not
sustain it, and it remains to be measured on a larger machine.
