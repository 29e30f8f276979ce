# Lanes, polling and the limit of a dependent step

Superseded by [scheduler.md](scheduler.md).

This replaces the layout of [core-layout.md](core-layout.md). [shared-disk.md](shared-disk.md) continues it.

## Problem

With strategies that follow the price, a night has 40 M dependent steps per path. At 3% of it, the busiest session has 15,800 steps, the tenth
13,200 and the fiftieth 8,600. So there is no single critical session for a reserved gateway to favour. 300 s allows 0.57 ms per step.

## The machine

A probe on an idle 32-core VM, in us:

| Operation | Other cores halted | Other cores busy at idle priority |
|---|---|---|
| Waking a thread on another core: the call; until it runs | 9; 34 | 12; 18-24 |
| A write of 4, 32 or 128 KiB with `O_DSYNC`, one writer | 150, 152, 155 | 117, 119, 134 |
| 32 KiB, three writers back to back | 214 | 193 |
| The same, started together, until the second ends | 228 | 177 |
| Six writers | 277 | 244 |

Two conclusions followed. The size of a log write hardly matters, so the replay streams stayed on the log. A relay that wakes each worker itself
would spend 40 M x 9 us = 360 s in that call, so wake-ups must not cross cores. Hence `CoreWaker`: a thread on each lane polls a queue and wakes
the lane's workers locally, urgent ones first.

## First layout: everything of a session on one core

18 lanes each had their `live` and `sim` workers, a gateway and a thread of each of 40 engines (b1e258b, with a switch for each row). Single runs
at 2% of the night, with slices of 524,288 messages, on one VM. Steal time was at most 2 s, except 15 s in the last row. *Turn* is an urgent
session's mean time from the relay's reply to its next request, and *commit* is the relay's time from that request to the quorum.

| Change | Last seal, s | Turn; commit; log write, us | CPU seconds: engines, gateways, live, sim |
|---|---|---|---|
| None, two runs | 18.9, 17.8 | 441; 1,170; 373 and 325; 1,217; 386 | 47, 37, 67, 46 and 51, 40, 72, 50 |
| Blocking log writes instead of the log thread | 21.1 | 346; 1,551; 392 | 50, 39, 71, 50 |
| The relay wakes workers directly | 18.1 | | 51, 38, 76, 61 |
| The waker wakes all at once | 17.3 | 351; 1,162; 380 | 47, 37, 67, 47 |
| Bulk work allowed on the lanes | 17.6 | 1,382; 1,213; 399 | 47, 38, 68, 48 |
| A huge page for each worker's heap | 17.5 | 430; 1,079; 377 | 50, 39, 71, 49 |
| No short time slices | 16.2 | 354; 1,063; 372 | 47, 37, 65, 45 |
| 100 `pause` instructions per poll | 17.1 | 529; 926; 342 | 47, 37, 65, 46 |
| No lanes | 22.0 | | 55, 66, 96, 67 |

Only the lanes themselves and the log thread exceed the difference between equal runs.

**Wrong guess: a step that stays on one core is cheap.** I had estimated 75 us for a live and a sim step together. It was 240 us: 85 in the live worker,
58 in the sim worker, 47 in the gateway and 50 in the engine, for about 8 us of matching. The profile was flat, and trivial functions cost 2 us
at their first instruction. That suggests cache and TLB misses with nested paging; the VMs have no counters to confirm it. Each of the 720
engine threads ran once in 14 ms and was always cold.

## Second layout: a stage on its own cores

Three gateways poll on their own cores, and the 40 engines' match threads poll in turn on two. Seven lanes have only `live` workers and five only
`sim`. That frees a core for the replays, and the turn fell to 160 us. Single runs at 3%, on a VM with an older processor:

| Change | Steal, s | Last seal, s | Turn; commit; log write, us |
|---|---|---|---|
| **Each log thread on its replica's core** | 0 | 18.1 | 160; 904; 320 |
| The log threads on the core that the disk interrupts | 9 | 22.2 | 166; 1,098; 448 |
| That, with huge pages for all heaps | 1 | 20.2 | 333; 1,341; 332. A quarter of the commit time was in stalls above 16 ms |
| That, with `pause` and waking all at once | 1 | 18.9 | 223; 887; 340 |
| That, without wakers or polling, and engine threads on five gateways' cores | 0 | 21.9 | |

On two other VMs of that kind, a2904a6 sealed after 28.8 s with 12 s stolen, and had not finished after 60 s with 607 s stolen.

## The limit

A step now takes about 1.05 ms, and **the busiest session's 530,000 steps are the night**. The three replicas share one virtual disk, whose writes
take 0.32 ms under this load. A record arrives during one write and commits with the next. The way from that acknowledgement to the next
record takes slightly longer than a write, so a step spans 2.7 writes on average. Even two would be 340 s. The CPU is close behind: without polling,
a pair of steps with its feed, replays and audits costs about 280 us, or 430 s of the 26 cores that are not on the commit path.

Holding the next write, so that returning sessions can join it, should bring a step nearer to two writes. The commit "Try holding the next log write for
returning sessions" has both forms. The host was too disturbed to show a gain, so they were removed:

| Policy | Last seal in s, with stolen seconds | Log writes per step of the busiest session |
|---|---|---|
| Write at once | 44.9 (134), 25.1 (11), 31.2 (40) | 2.7 |
| Write after the acknowledgements are sent | 41.5 (93), 19.5 (3) | 2.3, 2.4 |
| Hold for 100; 200; 350 us | 39.3 (73); 29.5 (24); 50.5 (181) | 2.3; 2.0; 1.9 |

The second row is the one to repeat on a quiet host. That series also shows how much steal time costs: 40 s of it, or 4% of the machine, added half
to the run, because every step passes through the same few threads.

## Small machines

The first layout was also tried without polling, with every core a lane. Seconds to the last verdict, on a slow 8-core VM:

| Run | a2904a6 | Lanes | Lanes, gateways do not preempt | No pinning |
|---|---|---|---|---|
| 8 cores, 300 strategies, scale 0.005 | 30.4, 25.7 | 30.7, 28.2 | 31.3 | 31.5 |
| 2 cores, 5 strategies, scale 0.02 | 17.6, 17.9 | 19.0, 19.5 | 19.0 | 17.8 |
| 2 cores, 300 strategies, scale 0.002 | 43.8 | 51.1 | | |

**Nothing was gained**, so machines below 16 cores pin nothing, and an engine has one match thread again. These runs are bound by CPU, and at such
small scales mostly by costs per process. The 900 check processes of [reconciliation](reconciliation.md) replace 600 simulations, and each follows a
stream with its own connections: replay and sim workers together took 54-60 CPU seconds against 44-51.

## Smaller changes, not measured alone

- `StreamLog::read_tail` searched a stream's batch boundaries for each logged record, which was 6.4% of a replica's core. It now checks the last batch first.
- The event merger prefetches the next batch during delivery. Gathering fell from 13% to 10% of a replay's samples.
- The digest and the loss draw were left as they are. Delivery costs about 60 ns per event on the loaded VM and 22 to 29 ns in its benchmark.

## Mistakes on the way

- The gateway joined its lane after it had connected. Engines chose their thread by the incoming core, so all 40 matched on one core, and the run took twice as long.
- The relay unmapped a sealed session's mailbox before the waker used it, and the worker never woke. The relay's tests now also run with polling.

## Not built

- One log record per relay round, copied to the sessions' streams in bulk. It would take the replicas' work per record off the path, but changes
  recovery and what the promise checker must decode.
- Sessions that drift further apart than the window; [trailing windows](trailing-windows.md) came later. A window of 12 slices gained
  nothing on the generated tape: 21.3 s.
- Predicted orders, which are the only way below one flush per step.
