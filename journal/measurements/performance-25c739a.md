# Measurements of release 25c739a

Superseded by `docs/performance.md` for the figures that it repeats. This entry gives each measured figure with its target and the command that reproduces it. [Terms](../../docs/reference/terms.md) defines the words for the parts of a run.

Unless a section says otherwise, the figures are from commits da9ab4d to e9d4943, built with `make`. The machines are Firecracker VMs with 32 AMD EPYC cores and
one virtual ext4 disk, which all three journal replicas share. The VMs also share their physical servers with other tenants, so the same build can be
1.6 times as fast on one VM as on another. *Steal time* is the CPU time that the server withheld from the VM, summed over all cores.
Steal time of 4% has made a short night half as long again.

A figure followed by a range in parentheses is the median of three runs. Any other figure is from a single run.

## The reference night

```sh
bench/night.py --scale 1      # The full night. It needs about 80 GB of disk.
bench/night.py --scale 0.01   # A day that is 1% as long, with the same message rates.
```

The script generates an uncompressed tape of 800 M messages for 2,000 instruments, and runs the 300 strategies of `bench/night_spec.py` on it with 40 engines.
It then checks every verdict and prints the totals.

Each strategy trades 1 to 500 instruments. The *quoters* keep a bid and an offer in the market, and move them with the price every 10 or 100 ms. Ten strategies
start during the day from a snapshot, and six have a deliberate defect: they read the system clock. Every strategy has different environments on `sim` and `live`,
so every verdict needs reconciliation. An engine, a journal replica and the `live` host are each killed during a *burst*, a short period with a much higher message rate.

**The targets for time and CPU are missed.** These three full nights ran one after another on one VM, at commit a0e0160 and with the tape in memory.
The *busiest session* is the `live` session with the most [dependent steps](../../docs/internals/architecture.md#virtual-time).

| Measure | Target | Seed 2811 | Seed 2812 | Seed 2813 |
|---|---|---|---|---|
| **Time from the command to the last verdict** | 300 s | **521 s** | **445 s** | **427 s** |
| Wrong verdicts | 0 | 0 | 0 | 0 |
| Time to start the nodes | | 5.4 s | 3.2 s | 3.5 s |
| Time from the last session's end to the last verdict | 30 s | 11 s | 9 s | 9 s |
| Size of each copy of the journal | 20 GB | 17.3 GB | 17.6 GB | 17.0 GB |
| Memory of the largest process | 3 GB | 1.3 GB | 1.2 GB | 1.2 GB |
| CPU time, including polling | 8,000 s | **15,484 s** | **13,552 s** | **13,003 s** |
| Steal time | | 85 s | 2 s | 4 s |
| Feed events per path | | 13.2 G | 13.0 G | 13.0 G |
| Order messages per path | | 63.6 M | 66.2 M | 61.8 M |
| Fills per path | | 24.1 M | 24.5 M | 23.4 M |
| Dependent steps of `live` and `sim` together | | 77.3 M | 81.1 M | 75.0 M |
| Dependent steps of the busiest session | | 464,000 | 632,000 | 568,000 |
| Its mean wait for the commit, per step | | 1,013 us | 645 us | 672 us |
| Its mean wait for the gateway, per step | | 38 us | 15 us | 30 us |

Four other full nights ran on single VMs, with earlier commits. With seed 2801, shortly before a0e0160 and with 34 s of steal time, the last session ended
after 477 s. The time of its last verdict was not recorded. Three nights at commit 2910f79 took 620, 524 and 507 s, with 82, 2 and 2 s of steal time.
They used another VM, so the difference from the table is not a measured gain.

The busiest session spends 93 to 94% of the night in the two waits above, so a strategy with more steps takes longer in proportion.
The next table is a *roofline*: each row is the time that one resource alone would need for seed 2812.

| Resource | Calculation | Seconds |
|---|---|---|
| CPU, including polling | 13,552 CPU seconds / 32 cores | 424 |
| The busiest session's commits under load | 632,000 x (one disk write of 0.14 to 0.3 ms, depending on the VM, + 0.35 to 0.4 ms to collect the next write's records) | 310 to 442 |
| The same commits on an idle journal | 632,000 x 0.31 ms | 196 |
| Memory bandwidth | 52 G delivered events x 64 bytes at 96 GB/s (`build/base_memory_bandwidth`) | 35 |
| Disk bandwidth | 3 copies x 17.6 GB at 1.5 GB/s | 35 |
| Feed packets | 17.8 M x at most 15 us / 32 cores | 8 |

### Comparison with earlier releases

Each earlier release ran alternately with this build on one VM, with the same three seeds. The option `--program` of `bench/night.py` selects the build.
The times are seconds from the command to the last verdict. Every verdict was correct.

| Options | Cores | Release | Its times | This build's times | Relative speed |
|---|---|---|---|---|---|
| `--scale 0.03` | 32 | a2904a6 | 28.8, 30.0, 30.2 | 22.1, 20.2, 20.4 | 1.3 to 1.5x |
| `--scale 0.01 --shape baskets` | 32 | a2904a6 | 6.6, 6.4, 6.1 | 7.9, 8.0, 8.2 | **0.74 to 0.84x** |
| `--scale 0.005` | 8 | a2904a6 | 22.8, 21.8, 23.8 | 23.4, 21.9, 23.7 | 0.97 to 1.00x |
| `--scale 0.02 --strategies 5` | 2 | a2904a6 | 14.9, 13.0, 12.8 | 14.3, 12.1, 13.6 | 0.94 to 1.07x |
| `--scale 0.02 --no-kills` | 32 | 71d1ed6 | 59.4, 43.7, 44.1 | 17.9, 16.8, 16.4 | 2.6 to 2.7x in the last two pairs |

This build is faster than a2904a6 only on 32 cores and with quoters that follow the price. It is slower on the short night with `--shape baskets`,
in which quoters move their orders every 3 to 4 s and most orders are sent in large batches. The runs on 8 and 2 cores ran at the same time,
on separate cores chosen with `taskset`, so they shared the disk.

In the last row, both builds ran without the parameter `refresh_quotes`. Its first pair had 199 and 8 s of steal time, which inflates that pair's ratio to 3.3.
No other run in the table had more than 4 s.

## Parts

`cmake --build build --target benchmarks recording_strategy` builds the programs that these measurements need.

### Components

| Measure | Target | Measured | Result | Command |
|---|---|---|---|---|
| One commit at a time on an idle journal, p50 | | 309 (301-332) us | | `build/journal_commit DIR`, row `serial` |
| One journal group with 64-byte records | 3 M records/s, p99 under 2 ms | 3.52 (3.46-3.54) M/s, p99 1.95 (1.85-1.95) ms | Met | The same, row `batched` |
| Book building, 50 instruments | 43 ns per message | 22.1 (21.8-22.2) ns | Met | `build/book_building`, row `books only` |
| Book building, 2,000 instruments | 75 ns per message | 36.4 (36.2-36.5) ns | Met | The same |
| `backtest` on one core, 1 instrument | 10 M messages/s | 5.6 (4.6-5.8) M/s | **Missed** | `bench/commands.py` |
| `backtest`, quoting 1 of 2,000 instruments | 5 M messages/s | 17.8 (16.9-22.0) M/s | Met | The same |
| `backtest`, quoting all 2,000; six runs | 5 M messages/s | 2.3 (2.0-2.8) M/s, with 1.5 M order messages | **Missed** | The same |
| Against hftbacktest, quoting 1; all 2,000. Both conversions counted | 2x | 0.48x; 1.2x | **Missed** | `lomond backtest` |
| The same, with neither conversion counted | 2x | 2.2x; 1.0x | **Missed on all 2,000** | The same |

- The journal's throughput is for nine writers that append 512 records per call. While the log files are still growing to their full size,
  the throughput is 3.24 (3.03-3.33) M/s and the p99 is 3.2 (2.6-3.2) ms, which misses the target.
- Each book has 200 resting orders. An engine also produces feed events, order queues and the index of the book's earlier versions. With that work,
  a message takes 50 ns on 50 instruments and 73 ns on 2,000.
- A backtest of 20 M messages is timed from command to exit, with a clang build from shortly before commit 43f9959. Run alternately on the same VM, 7943856 reached
  4.5, 14.5 and 2.0 M/s. On one instrument, the multi-version book takes nearly half of the time.
- [hftbacktest](https://github.com/nkaz001/hftbacktest) 0.9.4 ran alternately with ours on one core, with a similar quoter and constant delays.
  The ratios are of the median CPU times of three runs. The work is not equal: it journals nothing and runs each symbol separately. Its
  conversion, which we wrote, stores only the quoted symbols, while ours journals the whole tape. Our time without conversion is from separate profiled runs.

Two comparisons were made only at commit a2904a6:

- One commit took 1.03 to 1.14 times as long as in a minimal program, which meets the target of 1.2. That program sends a record to three processes that
  each do one `O_DIRECT` write, and waits for two of them.
- Book building from a file (`build/feed_stages TAPE`) was 1.6 (1.6-1.6) times as fast as [itch-order-book](https://github.com/charles-cooper/itch-order-book)
  on 50 instruments, **which misses the target of 2**, and 2.1 (1.6-2.3) times as fast on 2,000. The programs ran alternately on a shared 2-core machine,
  and the ratios are of CPU time. The tapes' order references were renumbered below 2^31, as itch-order-book requires.

### Stalls

`bench/stalls.py --scale 0.02` adds a strategy with a periodic timer to the reference night, and sends SIGKILL to each kind of process on which that strategy depends.
A *stall* is the longest real time between two of its timer events on `live`, from one kill to the next. Every target is met in this run, which had
less than 1 s of steal time.

| Killed process | Target | Stall after each kill, in ms |
|---|---|---|
| None | | 4 |
| Journal replica | 50 ms | 25, 32 |
| Sequencer | 3 s | 4 |
| Coordinator | 3 s | 5 |
| Engine | 3 s | 124, 31, 37 |
| Gateway | 3 s | 24 |
| Host | 10 s | 1,691, 1,105, 912 |
| Worker | | 56 |

If a node stops responding but does not exit, the stall is longer by `failure_timeout`.

Stalls in a full night are longer, and were measured only at commit a2904a6, with the strategies of `--shape baskets`. They reached 0.42 s for an engine and 3.4 s
for a host. One replica was killed during a gap of 198 ms that had already begun, so the replica's target is unconfirmed in a burst of the full night.

### Wall clock

`bench/wall_clock.py --seconds 15 --rate 2000000 [--kill host-0]` runs the night's 300 strategies in real time, on a tape of 2 M messages/s with 0.1% packet loss.
Another program sends 20,000 re-requests per second. That load is *open-loop*: each request is due at a fixed time, and its latency counts from that time.

One additional strategy measures two latencies. *Feed* latency starts at a message's tape timestamp, and *acknowledgement* latency starts when an order is due. Both end
at the stamp with which the input is delivered. The callback runs one commit later, which takes about 2 ms.
Each cell shows p50, p99, p99.9 and the maximum, in ms. Every verdict and every reply to a re-request was correct.

| Run | Feed | Re-request | Acknowledgement |
|---|---|---|---|
| Seed 2861, with 17 s of steal time | 5.1, 22, 32, 38 | 0.32, 3.3, 8.6, 22 | 2.9, 19, 39, 54 |
| Seed 2862, with 5 s of steal time | 4.9, 12, 18, 23 | 0.32, 2.1, 4.3, 9.0 | 2.6, 9.5, 20, 20 |
| Seed 2863, with 2 s of steal time | 5.0, 15, 24, 31 | 0.33, 2.1, 5.2, 21 | 3.0, 13, 25, 31 |
| Seed 2841, with the host killed in a burst and 8 s of steal time | 5.2, 579, 737, 757 | 0.32, 2.6, 8.1, 28 | 3.5, 605, 745, 747 |

**The target of 5 ms for the feed's p99 is missed.** At this rate, the feed is published in batches of 4 ms. A batch reaches the host's shared memory 2 ms later, when the worker
may still be waiting for a commit. In three of five 6 s runs of a slightly earlier build, commits also stalled once for about 100 ms near the market's open.

The stall after the host is killed meets its target of 3 s.
`sim` and `replay` are [limited](../../docs/internals/feed.md#hosts-on-the-wall-clock) until `live` ends, so the last verdict came 35 to 37 s after the command.

`bench/serve_latency.py --seconds 8 [--kill NODE]` measures an outside client of `lomond serve`. The client sends 10,000 orders/s open-loop, and the tape has
30,000 messages/s. The table shows its acknowledgement latencies in ms.

| Killed node | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| None | 1.4 | 2.5 | 3.8 | 5.1 |
| Journal replica | 1.4 | 2.6 | 4.9 | 8.8 |
| Engine | 1.5 | 3.6 | 61 | 69 |
| Gateway | 1.5 | 23 | 93 | 101 |

### Commands

These times are for a night of 32 M messages whose files are in the page cache. To measure them, run `bench/night.py --scale 0.04 --directory DIR` and then
`bench/commands.py --night-directory DIR`.

| Command | Seconds |
|---|---|
| `run`, to the last verdict | 25.7 |
| `tape generate` | 1.16 (0.88-1.17) |
| `tape info` | 0.30 (0.30-0.32) |
| `replay` of the quoter on the busiest instrument | 0.15 (0.15-0.16) |
| `diff` of all 300 strategies | 0.90 (0.83-1.30) |
| `diff` of one strategy with the verdict `strategy` | 0.10 (0.10-0.12) |
| `diff` of one strategy with the verdict `environment` | 0.10 (0.10-0.11) |
| `export` of the feed as `raw` | 0.71 (0.69-0.75) |
| `export` of all reports as `jsonl` | 1.18 (1.15-1.19) |
| `export` of that quoter's inputs as `csv` | 1.10 (1.09-1.11) |
| `verify` | 5.13 (4.98-5.60) |

`verify` was not timed on a full night. A linear extrapolation gives 130 s.

### Other workloads

Each row adds its option to `bench/night.py --scale 0.01 --seed 2830`. Each run had three node kills, no wrong verdict and at most 1 s of steal time.
The counts are per path.

| Option | Effect | Feed events | Order messages | Seconds | CPU seconds | Largest process |
|---|---|---|---|---|---|---|
| None | | 134 M | 757,000 | 13.8 | 237 | 382 MiB |
| `--tape-option=--top-share=0.5` | One instrument has half of the messages | 578 M | 749,000 | 17.6 | 340 | 364 MiB |
| `--tape-option=--live-orders=2000000` | The books hold 2 M orders | 135 M | 601,000 | 14.9 | 231 | 1,176 MiB |
| `--shape fast_timers` | Ten more strategies have 1 ms timers | 134 M | 764,000 | 12.7 | 244 | 404 MiB |
| `--shape all_instruments` | One more strategy trades every instrument | 142 M | 768,000 | 14.1 | 241 | 373 MiB |
| `--shape baskets` | Quoters move their orders every 3 to 4 s | 134 M | 645,000 | 8.2 | 138 | 306 MiB |
| `--shape expensive` | One more strategy is slow Python code | 134 M | 758,000 | 54.4 | 391 | 437 MiB |
| `--strategies 1000` | There are 1,000 strategies | 444 M | 2,537,000 | 37.3 | 797 | 553 MiB |

A strategy runs on one core, so a run lasts at least as long as its slowest strategy. No tape longer than the full night has been measured.

### Node count

`bench/node_scaling.py` runs a night of 4 M messages and 294 strategies on 10, 100 and 1,000 nodes, all of them processes on one machine. It runs each size
twice: without faults, and with 1, 2 or 20 nodes killed. **All six runs exported the same feed, reports and outputs.** Together they had 91 s of steal time, or 2% of the cores.
Start-up time, connections and memory are from the runs without faults. The last two are sampled peaks that include the workers.

| Nodes | Engines, gateways, hosts, replicas | Start-up | Time without faults | Time with kills | TCP connections | Memory |
|---|---|---|---|---|---|---|
| 10 | 1, 1, 3, 3 | 2.3 s | 9.1 s | 9.0 s | 5,637 | 2.6 GiB |
| 100 | 40, 16, 30, 12 | 0.4 s | 12.8 s | 12.9 s | 8,095 | 3.7 GiB |
| 1,000 | 256, 232, 450, 60 | 2.6 s | 36.7 s | 36.6 s | 33,717 | 13.4 GiB |

### Separate machines

These virtual machines use unicast through a tunnel that runs on their own cores, where a small packet costs 100 to 200 us at each end. Their
processors differ by up to a factor of 2. The median idle round trip took 1.6 ms and a flush 0.14 ms, so the target for a step is 3.5 ms.
The launcher and the journal machines have 2 cores. The command is `bench/night.py --cluster FILE` with the options shown, built with clang.
Each row is one run, and every verdict was correct.

| Options | Workers | Journal machines | End of the last session; last verdict | Busiest live session's wait per step: commit + gateway |
|---|---|---|---|---|
| `--scale 0.005 --seed 2802 --no-kills` | 8 with 1 core | 3 | 124; 132 s | 10.3 + 13.0 ms |
| The same | 32 with 1 core | 3 | 53; 58 s | 9.4 + 1.5 ms |
| The same | 32 with 1 core | 12 | 52; 55 s | 4.5 + 2.2 ms |
| The same | 128 with 1 core | 24 | 47; 50 s | 1.9 + 6.8 ms |
| The same | 128 with 1 core | 24 | 45; 47 s | 2.5 + 6.5 ms |
| `--scale 0.1 --seed 2803 --no-kills` | 96 with 2 cores | 24 | 252; 253 s | 2.8 + 0.6 ms |

**Both targets are missed on one-core workers.** From 8 to 32 workers, a run becomes 2.4 times as fast instead of 3, and from 32 to 128 only 1.1 to 1.2 times.
A step takes at least 6.7 ms. On two-core workers, the session with the most steps waits 3.4 ms for each of its 54,909. Other sessions are slower, so the
run still takes 2.7 times as long as that many round trips and flushes.

The full night ran once on 123 two-core machines: 96 workers, 24 journal machines, 2 spares and the launcher with the sequencer. It used
[predictors](../../docs/reference/predicted-orders.md), which are **not the default**. Without them it would take about 42 minutes, if the last row above scales.
The options were `--scale 1 --seed 2801 --no-kills --compress-tape --setting cluster.predictor=true`.

| Measure | Result |
|---|---|
| End of the last session; last verdict | 870; 902 s, with no wrong verdict |
| Faults | A worker and a journal machine were destroyed in the midday burst |
| Recovery | The worker's nodes moved after about 3 s and the replica after 20 s. The worker's replays started again, and ended last |
| CPU time of the nodes; of the sequencer alone | 29,800 s; 187 s |
| Largest process | 0.9 GB |
| `bench/export_hashes.py`, line `all exports` | `a8834686949b452c`, as in a run of the same seed on one machine, without predictors and with three kills |

`bench/night.py --hashes` prints the same hashes after its run. They cover the feed, and the `live` and `sim` reports and orders of the 294 deterministic strategies.
