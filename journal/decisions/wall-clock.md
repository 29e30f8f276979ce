# 4 M messages/s on the wall clock

## Problem

With `clock = "wall"`, 300 strategies and default settings, the live path sustained 0.25 M messages/s. The target is 4 M/s for
30 s, at 0.1% loss and with 20,000 gap requests/s. A generated tape with that mean has 7.5 M/s at the open, 9.7 M/s at the
close and 20 M/s in its five bursts.

The figures below are from VMs with 32 AMD EPYC cores on a shared host. Unless stated, they are single runs of a 12 s tape at
4 M/s, under the gap-request load. Stolen CPU time ranged from 0.1 to 9.5 cores and can double a latency, so only large
differences, or those between runs with little stolen time, mean anything.

## Rooflines

Unit costs are estimated from profiles under load. They are several times the idle ones: a tick is too small to warm a cache,
and waking a process on a halted virtual processor needs the hypervisor.

| Work per 1 ms tick of 4,000 messages | Unit cost | CPU time | Threads before |
|---|---|---|---|
| Sending about 280 packets | 7 to 15 us | 2 to 4 ms | one per engine |
| Normalizing | up to 400 ns per message | 1.6 ms | 1 |
| Waking 300 workers for the tick | up to 20 us | up to 6 ms | the same one |
| Relaying their 300 stamps and waking them again | about 30 us | 9 ms | 1 |
| Delivering 62,000 events | 80 ns or more | 5 ms or more, on each of three paths | one per worker |

Three stages needed more than a core and had at most one thread. Stamps limit themselves, because a worker takes all
finished ticks under one stamp; packets and images did not. In the first sharded run, all paths together used 520 core-seconds
for 13 s of tape, so parallelism alone could not suffice.

## What each change gains alone

Each row removes something from the final design. At most 0.4 cores were stolen. Latencies are in ms.

| Design | Feed p50, p99, maximum | Acknowledgement p50, p99 |
|---|---|---|
| **Final** | **5.8, 17, 28** | **2.7, 11** |
| One shard instead of eight | 1,082, 1,360, 1,384 | 2.5, 63 |
| One commit relay instead of four | 35, 900, 934 | 13, 703 |
| Busy ticks stay at 1 ms (another VM) | 12, 345, 377 | 6.8, 341 |
| `sim` and `replay` are not limited | 8.1, 94, 117 | 5.0, 41 |
| Without the three savings of wake-ups, which were measured only together | 6.9, 25, 42 | 3.3, 16 |

- **Shards.** Each has its own receiver and builder for the partitions of some engines, and they meet only to complete a tick in
  the ring. A gap or an engine's restart thus leaves only one shard to catch up. Each shard decodes the manifests again, which
  costs 0.1 cores in all.
- **Busy ticks.** A tick with messages in more than half of the partitions lasts up to 4 ms. That halves the packets (3.7 M to
  1.8 M), and saves a third of the engines' CPU time. A tape of 30,000 messages/s keeps 1 ms ticks outside its bursts. The
  sequencer applies the rule, so the manifests shrink too. Their format is unchanged, and a resumed feed may have other tick
  boundaries in its stored slices.
- **The limit on `sim` and `replay`** is 100,000 messages/s while `live` runs, three times the mean of a real day. At 4 M/s
  they finish about 8 s after a 12 s tape.
- **Wake-ups.** The host's loop wakes the workers, instead of a shard. The host polls the workers' positions every 5 ms, instead
  of being woken for each tick by each worker. A receiver reads its multicast socket when the engine reports a burst, instead of
  being woken for each packet.
- **No stamp for idle ticks** cannot help at 4 M/s, where nearly every strategy has an event in every tick. Its comparison at
  30,000 messages/s ran with 6 to 8 stolen cores and showed nothing, so its gain is not measured.
- **Restoring an engine's books on eight threads.** The feed stalled for 1,151 ms after the kill of an engine in a 30 s run, and
  now for 236 ms. The smaller manifests share that gain.

## What failed

| Attempt | Result |
|---|---|
| Shards that allocate each image from the ring's first-fit list | The feed fell 13 s behind. Thousands of small free ranges made the scan, under the common lock, the limit. Shards now fill blocks of 64 KiB |
| `sim` and `replay` at niceness 19, with 4 ms ticks and four relays | Feed p99 239 and 471 ms |
| The same with `SCHED_IDLE` | Feed p99 58 and 81 ms. On a busy machine it could also starve a callback beyond `callback_timeout`, which would halt a correct strategy |
| Starting `sim` and `replay` only after `live` | Feed p99 26 ms, no better than the limit. The fault tests need all three paths to run at once, so it was never committed |
| Live workers with `SCHED_BATCH` and niceness 5 | No clear change. The guess was that woken workers preempt the relay |
| Prefetching the headers of a tick's images in workers (4ccfab1, removed in 08e3d08) | 118 against 115 core-seconds in the workers. The misses only moved to the prefetch |

## Measuring

A loss of 0.1% causes only 130 gap requests/s. `bench/roles_rerequest_load.cpp` adds 20,000/s as an outside listener: it requests
recent multicast packets on a fixed schedule, retries after 50 ms, and compares each reply with the original. The hosts count their
own recoveries, from detection, in a histogram with power-of-two bounds.

The probe strategy sends nothing while it is stalled, so latency from its send stamps hid stalls. Each timer period now counts
the next quotes, plus the delay of its timer event.

## Result

`bench/wall_clock.py --seed N [--kill NODE]` at 08e3d08: 30 s, 300 strategies, the probe and default settings. It needs the build
target `roles_rerequest_load`. The middle burst triggers the kill, which follows within about 25 ms; the burst lasts 16 ms. Each cell
is p50, p99, p99.9 and the maximum in ms. No verdict and no reply was wrong. A callback runs one commit after its stamp, which took
1.2 to 1.5 ms on average.

| Seed | Killed | Feed | Gap recovery, 600,000 requests | Acknowledgement |
|---|---|---|---|---|
| 611 | | 5.8, 17, 23, 33 | 0.26, 2.8, 6.7, 18 | 2.5, 10, 17, 20 |
| 612 | | 5.7, 17, 31, 38 | 0.25, 2.5, 6.5, 25 | 2.3, 9.5, 18, 28 |
| 613 | | 5.7, 16, 23, 27 | 0.25, 2.6, 7.0, 29 | 2.3, 11, 20, 22 |
| 614 | `engine-1` | 5.8, 28, 204, 236 | 0.25, 3.1, 11, 300; 166 unanswered | 2.4, 18, 215, 220 |
| 615 | `journal-1` | 5.3, 14, 19, 23 | 0.23, 1.9, 5.2, 20 | 1.9, 9.1, 12, 13 |
| 616 | `gateway-0` | 5.7, 17, 60, 102 | 0.25, 2.5, 6.5, 32 | 2.2, 11, 65, 85 |
| 617 | | 8.9, 240, 337, 343 | 0.52, 7.7, 21, 58 | 7.9, 407, 687, 707 |
| 618 | `engine-1` | 11, 214, 515, 551 | 0.71, 10, 250, 580; 185 unanswered | 10, 247, 518, 538 |

Almost no CPU time was stolen in the first six runs. The last two ran on another VM, from which 2 to 2.5 cores were stolen. Only
they printed the hosts' own gap recovery: at most 0.51, 8.2, 16 and 33 ms for 3,681 gaps, and with the kill at most 0.51, 16, 33 and
66 ms for 3,769.

Reading the multicast socket once per burst does not change virtual time: `bench/night.py --scale 0.01 --no-kills` took 9.9, 9.0 and
9.0 s with it, and alternately 9.5, 9.0 and 9.5 s without.

## The tail at 2 M messages/s

With strategies that follow the price, the feed's p99 was 137 ms, and every latency above 50 ms was in the first second. The clock started
when the live workers existed. They had yet to open their streams and construct their strategies, the `replay` host was starting 1,200 workers,
and the sequencer was writing the feed through the same replicas. The clock now waits for all three; they were not measured apart.

The experiments below are single runs of 6 s, with the time at which the host completes each tick traced. Those marked * had 3 to 5 cores of steal
time, so only their large differences count. Latencies are the feed's, in ms.

| Change | Without | With |
|---|---|---|
| The ring's first pages are allocated before the first tick.* A new huge page stalls all shards, and the stall makes the ring grow further | Ticks complete up to 150 late at the open | 15 to 35 |
| Throttled hosts wake one worker at a time* | Peaks of 39 to 73 around their slices | 14 to 31 in the same periods |
| A session opens its checkpoint stream before the clock starts, and reads no manifests. The first checkpoint used to do 300 takeovers | A peak of 57 to 105 at the first checkpoint | 17 to 53 |
| Eight threads wake the workers, instead of the host's loop, which also checks 300 processes every 100 ms* | From tick to stamp, p50 4.0 | 2.6 to 3.3, with less steal time |

| Tried, not kept | Result |
|---|---|
| Busy ticks of 2 ms; 1 ms | p50 5.0; 6.4, against 5.4. The host completes ticks later at the open, and 2 to 4 more cores are busy |
| Eight relays, with ticks of 4, 3 and 2 ms | p50 5.6, 5.0 and 5.0, against 5.2 to 5.3. The maxima of quiet periods stay at 10 to 16 |
| Live workers with `SCHED_BATCH` | p50 4.7 against 5.0 |
| Twelve cores without workers* | p50 8.8 against 7.4 |
| A `SCHED_IDLE` loop on every core, so that none halts | p50 9.2, and exchanges take 3 ms instead of 1 |

Three runs of `bench/wall_clock.py --seconds 15 --rate 2000000` now have a p99 of 15, 16 and 19 ms, and maxima of 25, 32 and 42 ms.

## The hops of a tick

Commit e828bd1b traces each hop, and has the switches of the variants below; 1b314e79 removes it. The runs are `bench/wall_clock.py --seconds 8 --rate 2000000` on two VMs with 32 cores.
Steal time is in seconds, over the whole run of about 24 s. Cells are p50 and p99 in ms. A tick is complete only when its last engine and shard are, so those rows take the last of eight.

| From the tick's due time until | Default | No scheduler, ticks of 2 ms | The same with 10 strategies |
|---|---|---|---|
| Steal time; seed | 0; 9313 | 0; 9313 | 0; 9313 |
| The engines' timers have fired | 0.27, 2.4 | 0.19, 2.3 | 0.31, 1.4 |
| They have sent | 0.74, 3.2 | 0.46, 2.8 | 0.56, 2.0 |
| The shards have received and verified it | 1.27, 5.4 | 0.86, 4.0 | 0.86, 3.6 |
| It is published in the ring | 1.76, 6.2 | 1.17, 4.8 | 1.03, 4.9 |
| **From a message's timestamp to that** | 3.97, **8.9** | 2.28, **5.8** | 2.15, **5.9** |
| From publication to a worker's stamp | 0.45, 4.4 | 0.61, 6.0 | 0.15, 2.5 |
| **The probe's feed latency** | 4.83, **11.1** | 3.36, **10.3** | 2.55, **7.2** |
| The commit, which follows the stamp | 0.75, 2.6 | 1.71, 4.5 | 0.64, 2.9 |
| An exchange with the gateway | 0.06, 2.0 | 0.15, 1.7 | 0.13, 1.6 |

The last column is the limit of this feed on these VMs: with a nearly idle machine and no work for commits, publication alone misses the target. The message's row assumes evenly spread messages, so it understates bursts.
The p99 of publication is 5.2 to 8.0 ms in the 10 ms after an engine gets its next slice, and 3.0 to 6.0 in most other periods. An engine cuts that slice into packets on its sending thread, which took about 1 ms in one profile.

Steal time decides more than any variant. These are all runs of the default ticks, by their steal time:

| Build | Steal time: feed p50, p99; acknowledgement p50 |
|---|---|
| 5b9f063 | 0: 4.8, 14.9; 0.9. 30: 7.8, 34; 2.3. 122: 15, 131; 3.9 |
| **Default** | 0: **4.8, 11.1**; 1.0. 4: **5.0, 11.6**; 1.0. 38: 6.8, 17; 2.1. 64: 7.6, 21; 2.4. 134: 22, 246; 5.3 |
| No scheduler | 4: 4.9, 11.6; 2.8. 20: 5.2, 14; 3.1. 53: 6.8, 20; 6.1. 99: 9.2, 43; 9.5 |

No run fell seconds behind the clock, not even the first on each VM. Both VMs had just compiled the program, so their memory was no longer untouched. With 134 s of steal time the feed fell 0.3 s behind at the open, and recovered.

| Tried, not kept | Steal time | Feed p50, p99 |
|---|---|---|
| Sessions count as bulk work, and only commits and the venue have reserved cores | 13 | 5.3, 12.9 |
| Ticks of 1 ms; without the scheduler | 45; 55 | 11.7, 68; 7.1, 34. The shards fall behind |
| Ticks of 2 ms without the scheduler, three runs | 0, 0, 10 | 3.4, 10.2; 3.4, 10.3; 4.0, 15.6 |
| Those, with `sim` and `replay` held back and workers that preempt; or with four relays | 6; 13 | 4.3, 13.0; 4.1, 16.8 |
| Ticks of 2 ms with the scheduler, one relay, and `sim` and `replay` held back | 18 | 4.6, 17.3 |

On 8 cores, with 300,000 messages/s and 40 strategies, three alternating runs gave these feed p99s:

| Variant | Feed p99 | Acknowledgement p50 |
|---|---|---|
| Default | 8.4, 8.2, 9.8 | 0.5, 0.6, 0.7 |
| No scheduler | 5.5, 6.6, 7.5 | 0.8, 1.1, 1.4 |
| The feed's threads join the venue stage | 7.3, 24, 18 | 0.6, 0.7, 0.7 |
| They may run on the reserved cores | 8.6, 6.7, 10.2 | 0.6, 0.6, 0.6 |

**Wrong guess:** that the scheduler causes the tail, because it confines the feed to the bulk cores. The first VM's runs suggested it, and so did those on 8 cores, so b7e90752 turned it off on the wall clock.
But the first VM's default runs had far more steal time than the others. At equal steal time the feed's p99 is equal, and without the scheduler each callback is 1.1 ms later, because its commit is. 2bf5dcc5 removed the change.

## What remains

- **A p99 of 5 ms.** The first analysis called it beyond this design. It summed up to 4 ms for the tick, 2 ms for the host, and 2.6 and 1 ms in which a worker waits for a commit or an exchange and
  stamps nothing: 9.6 ms before any jitter, or 6.6 ms with ticks of 1 ms. The measured hops confirm the conclusion, but not the reason. The commit now takes 0.8 ms, and the typical hops sum to under 5 ms. The tails do not.
- Not built: one stamp of the host for each tick, in place of 300 of its workers. It would save most commits and the hop from publication to stamp, but that bounds the p99 at 5.5 ms, and each session's stream would depend on the host's.
- Not built: busy ticks of 2 ms. They lower the median by 1.4 ms and the p99 by about 1, but were not measured on a quiet machine with the scheduler, or at 4 M messages/s.
- In three of five runs of 6 s, and in none of 15 s, all sampled sessions stopped for about 100 ms half a second after the clock started. Ticks were
  on time and no exchange exceeded 31 ms, which leaves the commits. The cause was not found.
- 4 M messages/s was not measured again.
- [recovery-time.md](../measurements/recovery-time.md) explains the unanswered requests, and measures host and worker kills.
