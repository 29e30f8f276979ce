# Tests at scale

The routine tests run on 2 cores, with 300 seeds per simulation and about ten nodes. These runs used one 32-core VM to find what that
misses. docs/performance.md has the timings. They are of commit 4dae883; the later ones include the fix below.

## Simulations

Each simulation ran seeds 1,000,000 to 1,102,399, as 128 processes of 800 seeds. That took four minutes.

| Simulation | Failed seeds | Recovery branches reached |
|---|---|---|
| Feed | 0 | re-request 76,449,790; TCP replay 17,879,393; replay not yet published 334,151; hash mismatch 1,025,866; recovered gap 34,094,458; heartbeat 2,136,339; end of session 1,324,473; reset 96,103; stall 95,866; host restart 95,281; engine restart 92,198 |
| Sessions | 0 | crash 1,271,917; session recovered 1,212,827; checkpoint restored 375,649 |
| Journal | **12**, and 0 after the fix | recovery 1,652,381; damaged disk 72,388; interrupted disk change 199,104; tail truncation 41,792; segment file truncation 66,221; fenced writer 1,181,248; epoch retry 599,575; incarnation retry 188,303; adoption timeout 13,740; reader takeover 31,316; read failover 418,050; resend request 1,493,693; log rotation 6,777,388; transferred record 151,025,201 |

### The journal's failure

Twelve seeds, such as 1002836 and 1004092, timed out "waiting until every replica has every record". The first guess was a stalled
transfer between replicas. That was wrong: all three disks were complete, and a new reader of the files found three copies. Only the
long-lived reader did not.

`DiskScanner` resumes its scan if the last frame that it read is still at its offset. A replica that loses its disk copies the same
records again, with the streams in another order or other batch boundaries. The sizes then have the same sum, so the same frame can be at
the same offset after a different prefix. The reader kept stale offsets for that copy and reported it as damaged. It returned no wrong
record, because each read checks the stream, index and hash chain, but it had one copy fewer to fall back on.

| Option | Assessment |
|---|---|
| Use a new reader in the test | Hides a fault of the product's reader |
| Rescan after any failed read | No format change, but real damage causes repeated scans of gigabytes |
| Put the previous frame's checksum in each segment frame | Chosen. The last frame then identifies the whole file, as the scanner assumed. It costs at most 10 bytes per segment |

The larger frames change the random draws of some seeds, so the twelve passing is weak evidence alone. The whole range passes, and
`DiskScannerTest` has the case without randomness. Frames of the write-ahead log are not chained; the scanner keeps their content and
not their offsets.

## Real processes

`bench/fault_soak.py --runs 200 --first-seed 7000` ran beside the simulations, at a load average of up to 145. No schedule failed: 5,220
faults, 2,480 node restarts, 362 worker restarts, 100 emulated power losses of the whole cluster, and 26.7 M rows checked.

Real power loss used an ext4 file system whose unflushed writes were dropped from outside the product, without the product's emulation.
Six clusters with recording strategies, three on each clock, and a night of 16 M messages and 294 strategies ran on it at once, and lost
power three times. The recordings were on another file system. After each loss, the promise checker found every delivered input of the
six on two disks. All seven resumed. The six passed every check, and the night passed `lomond verify` and exported the bytes of an
undisturbed run. That storage tears no 4 KiB block, and any flush saves all renames, so only the simulation covers those cases.

10, 100 and 1,000 nodes gave the same bytes at the first attempt. The 87,000 connections of 1,000 nodes are 17% of a full mesh, though
many belong to workers. Keeping all feed streams on few journal groups should remove a large part; it was not tried. [book-building.md](../decisions/book-building.md) has the comparison after the books were redesigned.

## The wall clock

The target of 4 M messages/s is missed by a wide margin with 1 ms ticks. Runs of 4 s explored the cause:

| Tick | Rate | Strategies | Hosts | Feed p50 | Packets | Live host and worker CPU |
|---|---|---|---|---|---|---|
| 1 ms | 0.25 M/s | 300 | 1 | 15 ms | 360,000 | 12 s, 23 s |
| 1 ms | 0.5 M/s | 300 | 4 | 494 ms | 632,000 | 24 s, 33 s |
| 1 ms | 1 M/s | 30 | 1 | 2.2 ms | 783,000 | 8 s, 7 s |
| 8 ms | 1 M/s | 300 | 1 | 20 ms | 198,000 | 8 s, 21 s |
| 8 ms | 2 M/s | 30 | 4 | 6.9 ms | 275,000 | 7 s, 4 s |

- The cost follows ticks x partitions and ticks x workers more than messages. At 4 M/s with 30 strategies and 4 hosts, 33 s of tape took
  68 s with 1 ms ticks and 8 engines. With 8 ms ticks and 16 engines the same load kept up, even at 10% packet loss.
- Short runs mislead. The third row looks sustained, but over 30 s the same rate lags by 1 to 1.9 s. That lag is greatest when the rate
  is lowest, and is about the 1.5 M messages of the flow-control window. An untested explanation: once the host is a window behind,
  engines send whole slices in batches, which is cheap enough to hold that distance.
- The default stays at 1 ms, because 8 ms adds about 4 ms to every delivery at low rates. The constant that was changed is now `wall.tick`.
- Judging is slow after such a run, because each strategy is reconciled in a process that normalizes its own feed. The 68 s run had
  not been judged 80 s later, when it was stopped.
- The 4 s runs with 300 strategies reported "wrong" verdicts for `clock_reader`. In the run that was examined they were right: those
  strategies had sent no defective order, since the defect starts at the fifth submission. The script now starts it at the first.

## Separate machines

On one VM the three replicas share a disk, a round trip is a context switch, and no machine can really vanish. That leaves two questions:

1. What does a dependent step cost with three disks and a real network?
2. Does a run keep its bytes when a machine is destroyed with its disk, without closing its connections?

The smallest cluster that answers both has three journal machines, a launcher, more than one machine for the other roles, and a spare.

Eight VMs with 2 cores each ran it, with unicast.

1. With the busiest strategy alone, a commit took 3.7 ms and a venue exchange 4.6 ms. On the 32-core VM they take 0.9 and 0.4 ms under a
   night's load. The tunnelled network's round trip, of up to about 4 ms, hides any gain from separate disks, so that half of the question
   stays open. A step is three serial round trips: gateway, engine and journal. At 912 steps per 1/500 of a day, a full night on this
   network extrapolates to an hour, however many machines it has.
2. Yes. Two machines were destroyed within a second, at 49%: one with a replica, and one with an engine and the live host. After
   20 s, or twice `failure_timeout`, the spare took all three nodes. The run ended 5 s later with the exports of the local run.

Whether throughput grows with machines was not measured.

## Peers

itch-order-book at commit 095ac97 was built outside the repository and run beside `book_building`. It is as fast as our books or
faster, within its own spread of 1.8x. hftbacktest was skipped: the build machine does not reach PyPI, and a build from source was
not tried. [book-building.md](../decisions/book-building.md) has the comparison after the books were redesigned.
