# One scheduler per machine

This replaces [lanes.md](lanes.md).

## Problem

The lanes gave each stage a fixed share of 16 or more cores, and every stage polled in its own way. Polling, switching and idling took 38% of a 32-core
machine while its 9 shared cores were saturated. Forty match threads polled in turn on three cores. Smaller machines got nothing.

## Design

What lanes save is the interrupt that wakes a halted core, and the caches that a moved thread leaves behind. Neither needs a component to poll.

- A reserved core runs one *poller*, which only yields. Relays, replicas, gateways and engines block in `epoll` as on any machine. They are in the batch
  class there, so a wake-up only queues the thread, and the poller's next yield runs it.
- On the sessions' cores, the poller also takes the most urgent ready session from a bitmap and wakes it locally. The relay's cost per reply is one atomic OR.
  Any free core takes a ready session, so a long turn delays no other one. That replaces the lane balancer, the overdue wake-ups and the burst gateways.
- Every 200 ms a stage with load L gets L + b x sqrt(L) cores. b is the same for all stages, so that the cores add up, and at most 2.
- Bulk work has the other cores. If other programs need the machine, no core is reserved.

| Option | Decision |
|---|---|
| Workers pass the core to each other | Not built. It saves a context switch, but needs a queue that strategies can write |
| Bulk work in the idle class on every core | Not built. Each step would interrupt a core, and any other program could starve the replays |
| Bulk workers yield cooperatively | Not built. The sequencer, book builders and segment writers would still take whole time slices |

## Measurements

Single runs of `bench/night.py --scale 0.03 --seed 78 --no-kills` on one 32-core AMD EPYC VM. The scheduler drove the **old** relay and delivery code, so
these are its own effects. Steal time was at most 5 s unless shown.

| Variant | Last verdict, s | Machine's CPU seconds | Of engines; gateways; replicas; `live` and `sim` hosts |
|---|---|---|---|
| Lanes (25c739a) | 16.0 | 406 | 46; 50; 67; 73 |
| No reserved cores (11 and 17 s stolen) | 25.9, 26.6 | 401, 420 | 49; 53; 50; 51 |
| The same, and workers preempt (74 s stolen) | 31.3 | 460 | 58; 61; 58; 57 |
| b from 0.7 to 1, time slices of 0.1 ms | 17.1 | 402 | 32; 34; 39; 35 |
| The same with slices of 1 ms | 15.6, 16.0 | 378, 372 | 30; 31; 37; 32 |
| b up to 2 | 14.7 | 382 | 31; 31; 36; 32 |
| **The same, and the relay does not poll** | 15.0 | 375 | 26; 28; 31; 16 |

By itself it thus gains about 6% of the time and 8% of the CPU on 32 cores, because the commit sets the pace. On 8 cores at scale 0.005 it took 17.7 s against 18.6.

With the new relay and delivery (df6b1fe), on another VM:

| Cores; scale | No reserved cores | Scheduler |
|---|---|---|
| 8; 0.005 | 16.7 s, 86 CPU seconds | 11.8 s, 81 |
| 4; 0.005 | 23.5 s, 76 | 24.9 s, 94 |
| 32; 0.03 | | 14.8 s, 363. With b up to 3, in the next run: 12.6 s, 320 |

So a machine that cannot give each stage a core reserves none. The last row's difference was not repeated, and the first run on a VM also pays for
touching its memory, so b stays at 2.

## Wrong guesses

- **That the kernel would do once every core was busy.** Without reserved cores the machine was half idle, and the workers' CPU time rose by half.
- **That all unexplained time was other programs'.** The first version counted steal time as such. Its one run had 76 s stolen and took 27.1 s.
- **That nothing should preempt on a small machine.** With every thread in the batch class, 8 cores took 25.9 s against 21.6.

## The limit

The gains above are for runs without kills. With the benchmark's three kills, on another VM and at bde5c00, 3% of a night took 19.5 to 24.1 s against 20.4 to 21.9 s for
the lanes, and a full night 435 to 461 s. That build forwarded bulk records, which slowed the feed on clusters. Whether that, the recovery or the disk cancels the gain is not known.

On 32 cores the stages use 9 to 11 of their 20 cores, and the pollers the rest: a third of the machine's CPU time. [commit-hops.md](../measurements/commit-hops.md) tries
fewer cores for gateways and engines, and gives the commit stage more.
