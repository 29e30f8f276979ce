# Where a commit waits on one machine

This continues [scheduler.md](../decisions/scheduler.md). Commit 9f60d1d has the trace and the switches, on top of 66e755d.

## Problem

The busiest session's commits are over 90% of a night, and each took 0.8 to 0.9 ms against 0.31 ms on an idle machine. Nothing showed where the difference went.

## Hops

Each thread wrote timestamps to shared memory for 1.5 s of `bench/night.py --scale 0.05 --seed 78 --no-kills`, on 32-core VMs. The cells are the mean and the median in us,
for the session with the fifth most commits. The columns are from two VMs, with 1 to 2% steal time. Tracing makes each hop somewhat slower.

| From; to | 4 cores for the commit stage | 6 cores, one of them for the log threads |
|---|---|---|
| The worker's request; the relay reads it | 103; 30 | 45; 19 |
| The round starts | 72; 12 | 53; 10 |
| The slower replica appends it | 147; 92 | 126; 85 |
| Its log write starts | 293; 159 | 261; 160 |
| That write ends | 420; 275 | 370; 239 |
| The replica acknowledges | 64; 38 | 83; 43 |
| The relay has the commit | 237; 129 | 98; 73 |
| The worker runs | 98; 38 | 71; 36 |

With 4 cores, half of the time is not the disk's. Two relays, three replicas and three log threads shared them, and none preempts another.

## Options

Whole runs on these VMs differ by more than any option, so one run at scale 0.15 switched between the options every 0.65 s. The cells are thousands of commits a second over all sessions,
each the mean of 11 or 12 intervals. This method overstates a gain, because bulk work that one option delays runs during another.

| Option | First run | Second run | Decision |
|---|---|---|---|
| 1. Equal staffing factors, which give the commit stage 4 cores | 165 | 145 | |
| **2. Six cores**, here also without blocking log writes | 185 | 171 | The cores are kept |
| 3. As 2, with the log threads on the core that the disk interrupts | 189 | 181 | Rejected: 2 and 6%, and the scheduler would have to find that core |
| 3, and the standby writes no log, which is unsafe | 206 | 175 | Rejected: 9 and -3% |
| 3, and no segment is flushed, which is unsafe | 193 | 165 | Rejected |
| 3, and pollers pause between yields | 183 | 177 | Rejected |
| 3, with 3 cores for the gateways and 2 for the engines, instead of 4 each | 173 | 162 | Rejected |
| 3, and a record waits for a session that is 3 of its steps behind, instead of 8 | 179 | 165 | Rejected |

Whole runs at scale 0.05 took 44.0 and 49.7 s with option 1, and 35.8 and 32.2 s with option 3, alternately and with 10 to 44 s of steal time.
Without any reserved core for the engines, or for gateways and engines, an exchange took 0.2 to 0.4 ms instead of 0.02 even in the two runs with little steal time.
Runs with one relay, and with five cores and no standby log, had too much steal time to judge.

b133901 has option 2 as a rule. Every stage first gets its load plus the root of its load, and the commit stage then gets up to two more roots. A machine without spare cores is unaffected.

By itself, the rule gains less in whole runs. These are seconds at scale 0.05 with seed 4401 and no kills, alternately:

| VM | Before | With the rule |
|---|---|---|
| At most 1 s of steal time. The first run also touched new memory | 34.3, 29.1 | 28.3, 28.5 |
| 244 to 639 s of steal time | 120.8, 77.8 | 98.3, 69.0 |

Full nights took 555, 430 and 446 s, against 513, 482 and 465 s on another VM at 6e18345, so **they show no gain beyond the noise**. The rule stays because it won each pair.
On the wall clock, the feed's p99 was 24 ms with it and 34 ms without, in single runs; it was 17 ms at 0a8e765 on another VM. The first such run on each of two new VMs, both with the rule, fell
2 and 7 s behind the clock. New memory is the probable cause, which was not isolated.

71d1ed6 cannot run the present mix, because its `market_maker` lacks `refresh_quotes`.

## The limit

**Wrong guess: that the disk sets the pace.** With no log write at all, which breaks P2, the machine reached only 207,000 and 213,000 commits a second. That would be a night of 370 s.
A profile at 177,000 commits a second shows why:

| Cores | Work |
|---|---|
| 9.7; 3.1 | Pollers; idle |
| 4.9 | The four TCP messages of a `live` step, with the gateways and match threads. The kernel has 3.9 of them |
| 2.8 | Merging the feed, delivering it and the strategies' callbacks, for five sessions per strategy |
| 1.7 | Relays, replicas and log threads |
| 1.5 | Compressing and writing three copies of the segments |
| 1.4 | The workers' sleeps and wake-ups |
| 6.9 | Matching, books, order tracking and the rest. No function has over 0.4 |

Without pollers, that is 108 us per commit, or 8,400 CPU seconds for the 78 M of a night. Even 32 fully used cores would thus need 260 s.

These were not built, because the profile bounds each gain:

| Change | Largest gain in CPU time |
|---|---|
| Encode a record once, in place. Copies and varints of workers, relays and replicas are 0.3 cores | 2% |
| Compress once. zstd has 0.8 cores for three copies | 3% |
| Sort records into streams later. The replicas have 0.45 cores outside the kernel | 2% |
| Shared memory between a gateway and the engines of its machine | 10% |
| One gateway connection per host, with a message per round. A worker would no longer have a SoupBinTCP session of its own | 10% |

The last two are what remains. Neither alone approaches the target.
