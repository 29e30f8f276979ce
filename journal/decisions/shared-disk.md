Superseded by [rounds.md](rounds.md).

# Three replicas on one disk

This continues [lanes.md](lanes.md), where a step of the busiest session took 0.9 ms and spanned 2.7 log writes.

All runs are single runs of `bench/night.py --seed 78 --no-kills` with slices of 524,288 messages, on 32-core VMs. **The hosts differ more than most
changes do**: the same log write has a median of 0.14 ms on one and 0.3 ms on another. Only rows of one table compare. Temporary timestamps in the relay,
the replica and the log gave the phases. A triple is the mean, the median and p99, in us.

## Where a step waits

For the three busiest sessions at 7943856, waking and running took 66/51/312, the relay's pickup 30/19/141, and the commit 1,081/822/4,438. A log write
took 442/311/2,616. The device has one queue, no forced unit access and one interrupt, so a write is two requests, and each completes on the last core.

A probe wrote 16 KiB and flushed, back to back, while 19 other cores were busy. *Quorum* is the mean time from a random instant until two writers
have completed a write that began after it.

| Writers | Placement | Write, us | Quorum, us |
|---|---|---|---|
| 3 | Each beside a polling thread, as in the product | 284 | 483 |
| 3 | Each alone on a core | 335 | 565 |
| 3 | All on the interrupted core, which never halts | 203 | 345 |
| 2 | Each beside a polling thread | 208 | 415 |
| **2** | **Both on the interrupted core** | **137** | **253** |
| 3; 2 | Beside a polling thread, with two writes in flight each | 351; 288 | 496; 445 |

**Wrong guess: several writes in flight would remove the wait for the previous one.** Each becomes slower by as much. Three threads that also
appended 50 MB/s each took 25% of the two writers' writes if they used parts of 128 KiB, and 5% with parts of 4 MiB. Small parts are better
only for the tail, so a replica with a reserved log core writes its segments whole.

## Changes

| Change | Scale | Before | After |
|---|---|---|---|
| The program is linked at a fixed address | 0.03 | Workers' CPU seconds, `live` and `sim`: 91, 64 | 83, 54 |
| Its code also on huge pages; not kept | 0.03 | On another VM: 65, 43 and 61, 40 | 62, 39 |
| Log threads on the interrupted core, and a trailing replica. Includes the fixed address | 0.03 | Commit 908 us; 20.2 s | 639 us; 16.3 s |
| The same on another VM, with paced followers | 0.05 | 31.9 s | 28.4, 27.0 s |
| Delayed appends to the trailing replica, alone | 0.03 | 23.4 s | 21.9 s |
| A relay requests each flush | 0.03 | Commit 884, 959 us; 22.1 s | 798, 851 us; 20.2 s |
| Bursts have their own gateways | 0.03 | Run and exchange 178/24/1,475 | 123/23/1,195 |
| Four polling gateways and six `live` lanes, instead of three and seven | 0.03 | 123/23/1,195 | 33/20/331 |
| A write waits for both relays | 0.03 | 2,620 writes/s; 18.0 s | 1,440 to 1,950 writes/s; 17.4 to 18.0 s |
| Feed delays are drawn in blocks of 64 | | 230 instructions per event in the loop | About 200. Too small to time here |

**A fixed address.** With address space randomization, each of a lane's 50 workers had the same code at another address, so none could use the
branch history of the one before it. That is the probable cause; the VMs have no counters. Heaps, stacks and libraries stay randomized, so a
strategy that depends on addresses still diverges. Turning randomization off for plugins too would hide that defect.

**The trailing replica** gets a relay's appends every 8 ms, and serves the readers. The relay sends at once if another replica is disconnected, or if
the trailing one has answered 16 ms more recently. A stall of the disk stops all three, and so changes nothing. A timeout on commits would have fired on
every large segment write. Without a core of its own, this replica answered readers up to 47 ms late, and the feed waited.

**Requested flushes.** Records travel at once but start no write. A relay requests one when its urgent sessions have returned, and the replica waits for the
relays that shared the last write. The expected cycle was one write plus 0.2 ms. It is one write plus 0.35 to 0.4 ms: a write now answers 115 records, and
the wait for the last urgent session of both relays is long when the lanes are 80% busy. The gain of the last step is within the noise. It stays
because it leaves the disk idle for half the time. The first limit on that wait, 250 us, was too short, and one run took 20.9 s.

## What failed

| Attempt | Result |
|---|---|
| Hold a relay's whole round until its urgent sessions return | 25.6 s against 22.6. The other 60 records were then encoded and sent on the critical path. The relay's batching for separate machines has this policy |
| Keep the interrupted core awake with a loop in the idle class | Writes above 1 ms took 33% of the time, against 10% without the loop. The kernel lets it finish a time slice. With a yield in the loop, 12% |
| Delay the third replica by a timer alone | It had no effect. Any reply registered the socket for output, which sent the backlog. That also cost each match request two `epoll_ctl` calls |
| Wake urgent workers directly after 30 us; move workers above 100 us per step off the lanes; a window of 16 slices; segment writes of 16 MiB | None exceeded the noise |

These were switches of a few lines, and are not in the history.

## What it costs

Short runs are slower than at a2904a6: 8.0 s against 6.4 s for 1% of the night with `--shape baskets`. The cause was not isolated. They start 1,200
replay and check workers, and only 9 of the 32 cores are left for those.

## The limit

A step takes 0.7 to 0.9 ms, depending on the host's disk. At that rate the lanes and the shared cores are about 80% busy, so a faster commit alone would
gain little more. 300 s needs about a quarter less CPU time as well. Delivery to the four sessions of each strategy is the largest part, at about 30%.
One merged order of each slice, which wide subscriptions would only filter, should save a sixth of that. It is not built.
