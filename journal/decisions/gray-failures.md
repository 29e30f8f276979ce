# Broken links, slow machines and lost workers

## Problem

A cut between two workers stalled a run for good while every node showed `running`. A lost worker's hosts moved whole, and their replays took minutes to catch up. A slow machine set the pace.
Any remedy must leave alone a healthy one-core machine that the run saturates.

All figures are single runs in network namespaces, on 4 cores of a machine that was also compiling: `bench/night.py --shape news --scale 0.01 --strategies 40 --engines 8 --seed 4101 --no-kills`.

## Evidence of a broken link

| Option | Consequence |
|---|---|
| Nodes report long waits for peers | A host also waits for a healthy publisher while a slow strategy holds the window, and for a saturated engine. Workers' own connections are not covered |
| Agents probe each other | 17,000 pairs on 130 machines, and small probes pass a wrong MTU |
| **The kernel's count of successive retransmission timeouts** | No traffic and no code in the nodes. It covers every process, both directions and the MTU. A saturated peer's kernel still acknowledges |

Reported waits only name the bottleneck, and halve the timeout of a machine that is silent anyway. A firewall that rejects leaves no socket to inspect, so failing connection attempts count too.

## Faults at 30% of a night on 8 workers

| Fault | Excluded after, s | Night, s | Longest stall of the median and the worst `live` session, s |
|---|---|---|---|
| None | | 20.9 | 0.5; 3.0 |
| A worker loses power | 1.8 | 23.6 | 1.5; 5.0 |
| A journal machine loses power | 1.6 | 21.8 | 0.5; 3.6 |
| Two workers and a journal machine | 1.9 | 24.1 | 2.3; 3.2 |
| One-way cut between two workers | 2.5 | 21.9 | 0.5; 2.7 |
| MTU of 600 on a worker's port | 2.6 | 22.8 | 2.0; 3.7 |
| An engine; a host is stopped | | 21.3; 25.3 | 0.7; 3.8 and 1.0; 3.3 |
| All processes of a worker are stopped | 2.9 | 27.6 | 2.8; 3.9 |

## Spreading a host

| Option | Consequence |
|---|---|
| Running hosts adopt sessions, as commit 1fd0cd4 did | Adoption code in the pool, windows, builder and counters. A host has seven spare windows, and replays could not move. Its gain was never measured, and bd4b478 removed it |
| Restart the target hosts with longer session lists | Their healthy replays start again |
| **New hosts with parts of the list** | No code in the host. Each part builds its own books, which a trailing window did too |

A part must not keep the index of the split host. The coordinator would take its first report for all the sessions, and move the window past those of the other parts.

## Slow machines

Three workers with a core each; one is slowed at 10% of the night. Without a fault it took 18.6 to 21.3 s.

| Policy | Four competing processes of higher priority, s | Stopped for 80 of every 95 ms, s |
|---|---|---|
| The machine stays | Not run | 88 to 98 |
| All but its replays move | Over 90 | |
| **Its replays move too, unless they are past 80%** | 31.6; excluded after 7.0 | 30.2; excluded after 11.8 |

Two workers instead of three account for most of what remains. The last run preceded the rule that one outlying measurement does not restart the 5 s. This kernel has no `netem`, so a slow link ran only in the simulation.

Wrong guesses:

- **Saturated and behind means slow.** The machine of the busiest session is both, and moving that session only costs time. The measure is what the machine offers, used or not.
- **What the run did not use was taken by others.** On 132 real one-core machines, 70% of the busy time was the virtual network, outside every process. A healthy sender would have looked
  three times slower. Its packets are now credited at the cost that the other machines show.
- **The median is a good estimate of that cost.** A quiet machine's noise, divided by its few packets, is large. The credit hid a machine at 16%. The first quartile works.
- **An idle core is available.** Under throttling it is idle precisely while nothing may run. The idle share times the share of punctual wake-ups gave 43%; subtracting the late ones gives 16%.
- **A round trip measures the link.** The agent read the TCP table, for 8 ms, before it answered, and a healthy machine was excluded for its round trip. That check now has its own timer.
