# What a step's CPU time consists of

This continues [step-cost.md](../decisions/step-cost.md). The target is 5,000 CPU seconds for a night. **It is missed**, and this page lists what was tried.

## A tenth of a night

`bench/night.py --scale 0.1 --seed 11 --no-kills` at cbf6d441, under `perf record -a`, on a quiet VM with 8 AMD EPYC cores and no hardware counters. It took 777 CPU seconds, for 7.4 M commits, 3.4 M exchanges and 5 G delivered events.

| CPU seconds | `sim` | `live` | Gateway | Replays | Audits | Sum |
|---|---|---|---|---|---|---|
| Events: merge, loop, digest and `on_book_update` | 33 | 32 | | 57 | | 122 |
| Reads of the book index | 14 | 14 | 14 | | 15 | 57 |
| The first instructions after a wake-up | 15 | 15 | | | | 30 |
| Kernel | 31 | 79 | 41 | 8 | 5 | 164 |
| The rest, in hundreds of functions | 45 | 63 | 28 | 21 | 14 | 171 |
| **All** | **138** | **203** | **83** | **86** | **34** | **544** |

Replicas, relays, hosts, engines and the sequencer took the other 233 s. Reaching 500 s would need more than half of every row.

A `live` step makes one `send`, one `recv` and one futex wait in the worker, and at most one `epoll_pwait2`, `recv` and `send` in the gateway. The profile shows almost no separate ACKs. The 89 s by which the kernel time of `live` and the
gateway exceeds that of `sim` are thus mostly one TCP round trip on cold sockets, which invariant 2 requires. Waking the gateway is about 11 s of it.

A function that only touches one more page takes about 0.25 us per step, as long as 1,300 warm instructions. A single-stepped `live` worker touched about 35 pages of its heap, 7 of its stack, 12 of constants and 25 others, besides the ring, within a few steps.

## Attempts

*Pair* means two builds of `adapters_steps` or `adapters_delivery` at the same time on one loaded core, which resolves about 3%.

| Attempt | Result | Kept |
|---|---|---|
| Forecasts cut in the venue; numbers and hexadecimal text converted by words | Pair: 0 to 3%, without the text, on which a busy `live` worker had spent 4,500 instructions per step | Yes |
| Constants in a huge page; no wall-clock checks in the event loop; a forecast continues from the fill that it found | With the row above, on 32 cores: workers 160 and 164 CPU s against 179 and 163. Within the noise | Yes |
| The front of a side indexed by block | Pair: `get_order` had 751 samples instead of 1,090, which is 0.4% of a night | Yes |
| Loss draws with AVX2 | 7 instructions per event. The scalar draws had taken 2.6 s in the `live` workers of a twentieth, on a machine without AVX-512 | Yes |
| An index from time to version | Pair: `find_version` had 971 samples instead of 580. Most targets are near, and the index is one more miss | No |
| Small blocks in a compact arena | Pair: 11 to 20%. In three alternating nights, `sim` workers took 0.96, 0.96 and 1.00 times the replays' CPU time, against 0.96, 0.97 and 0.99. Only the benchmark's heap is fragmented | No |
| After a wake-up, load all 600 lines of that arena and the stack; prefetch them; load one line of each page | The variant was drawn for each turn of one night. A `sim` turn took 23.8; 22.8; 23.6 us against 23.8. The loads take 3.5 us and save as much | No |
| A gateway thread sleeps until 60 to 200 us after its last pass, so that a request wakes nobody | On 32 cores, with 4 or 6 threads, the gateway took 47 to 49 CPU s against 44 to 46, and `live` workers no less | No |
| The same with 3 threads and 100 us | 41 s, in one run | No |
| Link-time optimization; with a profile of the benchmark | Pair: 10, -1 and 5%; 10, 2 and 7%. Each change of a source would cost a serial link of the whole program, and top-level assembly needs a single partition | No |

**Wrong guesses.** That the earlier prefetching failed because the processor drops prefetches: real loads gain no more, since these machines deliver a line every 6 to 15 ns even in parallel. That a benchmark with one core and a yielding commit predicts a night: it did not for the arena.

## Bursts at the gateway

Each burst had its own timer, and two turns of 64 requests and commands between polls. All bursts of a thread now share one queue, with turns of 24 (00a17be2). With `--shape baskets --scale 0.03` on 32 cores, the busiest session
waited 64 and 109 us per exchange, against 116 and 151 in alternating runs. Parsing a burst, merging its reports and its digests still run in longer pieces. A thread for wide strategies alone would remove that, and is not built.

A reply also left only after all requests of the loop's pass were matched. It now leaves at once, with the same system calls. **That was not timed.** A trace of the reference night had shown 5% of the critical `live` turns waiting for the gateway,
for a median of 380 us. Serving the busiest sessions first is not built.

## A third search, at c61c2e72

**It found no large cost, and the target stays missed.** The table has shares of all samples without the pollers, in percent. It is `bench/night.py --scale 0.05 --seed 11 --no-kills` on 32 cores that other programs loaded too.

| Process | Events | Reads of the book index | Building books | Polling, clocks and the return from a wait | Kernel | The rest | Sum |
|---|---|---|---|---|---|---|---|
| `live` | 3.5 | 1.0 | | 2.8 | 9.3 | 8.5 | 25.1 |
| `sim` | 3.4 | 1.1 | | 2.4 | 3.3 | 6.9 | 17.1 |
| Replicas and relays | | | | 0.4 | 6.7 | 6.9 | 14.0 |
| Gateway | | 1.4 | 0.6 | | 5.3 | 3.6 | 11.0 |
| The launcher, and the tape's generator | | 0.1 | 1.0 | | 1.6 | 7.2 | 9.9 |
| Replays | 5.3 | | | 0.1 | 1.1 | 2.2 | 8.8 |
| Engines and the sequencer | | | 1.6 | | 2.0 | 1.9 | 5.6 |
| Hosts | 0.1 | | 1.5 | | 2.0 | 1.5 | 5.2 |
| Audits | | 1.0 | | | 0.8 | 1.4 | 3.2 |
| **All** | **12.4** | **4.7** | **4.8** | **5.9** | **32.1** | **40.2** | **100** |

The target needs a third less. Free events, index reads and books together would save 22%, or 27% in a profile of c0a847bc on 8 quiet cores, and no function in a worker's *rest* has 0.5%. The processes that work for each dependent commit have 67%, so only fewer commits, which are [predictors](../decisions/predicted-orders.md), change the total much.

A *night pair* is two nights of 100 strategies at scale 0.02 that run at the same time on the same 4 cores. Roles with equal code agreed within about 3%.

| Attempt | Result | Kept |
|---|---|---|
| Link-time optimization of the whole program, without the files that have top-level assembly | Two night pairs: 88.8 and 93.1 CPU seconds against 89.7 and 94.9, or **1 to 2%**. Every edit would cost a link of 190 CPU seconds | No |
| Letting sessions with slack run in groups, while their caches are warm | A bound from `adapters_steps`, in us per step by the workers that share the core: 7 to 9 for 1, 9 to 11 for 4, 11 to 14 for 10, 11 to 15 for 20, and 15 to 17 for 60. A night has about 20 in flight per core, and its rate of commits needs about 10 | Not built |
| [One process for both audits](../decisions/worker-resources.md) | 1% | Yes |
| [A local venue while the index exists](night-shapes.md) | One night pair: `live` workers 19.0 against 19.4, which is within the noise | Yes, for its latency |
| A futex word that the worker can write | A wait on a read-only mapping first fails to pin the page for writing, which has 0.9% of the samples. It needs a page for each session that the scheduler maps too | Not built |
| No `rep stos` for small structures; cached slice lookups, positions and latency histograms | They have 0.3, 0.5, 0.5 and 0.4% of the samples | Not built |

**Wrong guess:** that link-time optimization gives 5%, as two of three pairs of `adapters_steps` had suggested. The modules of a step are single translation units already, and half of a night is the kernel and waiting for memory.
