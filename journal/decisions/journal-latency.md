# The journal's commit latency under load

Figures are from a VM with 32 AMD EPYC cores and one virtio disk that the three replicas share. Each is one run. The same night varies
by 10% between runs, so only figures of one table compare. *Model* is the row `night` of `journal_commit`: one serial writer beside
70,000 evenly spaced commits/s, the feed and its readers. *Night* is the busiest live session's mean commit in
`bench/night.py --scale 0.012 --no-kills`, which includes the relay and the worker's wake-ups.

## Problem

A commit took 0.35 to 0.43 ms on an idle group, and 1.1 to 1.7 ms in the night. Timers around the log write, at 3% of the night,
divided the replica's thread as follows. An arriving commit meets the time-weighted mean.

| Phase | Share | Mean | Time-weighted mean |
|---|---|---|---|
| Blocked in the log write, of 30 KB on average | 58% | 473 us | 977 us |
| Working between two writes | 34% | 277 us | 2,400 us |
| Idle | 8% | | |

## How to flush

Three threads write their logs back to back (`journal_flush` in 15b3933). The table has median us per write, of two runs.

| Method | 4 KiB | 32 KiB |
|---|---|---|
| `O_DIRECT` and `O_DSYNC` (kept) | 302, 253 | 292, 296 |
| `O_DIRECT` and `fdatasync` | 260, 282 | 300, 292 |
| Page cache and `fdatasync` | 256, 350 | 293, 298 |
| `O_DIRECT` and `O_DSYNC` through io_uring | 277, 279 | 308, 278 |
| The same on a second thread | 310, 330 | 350, 289 |

The device has no forced unit access, so every method is a write and then a flush. Only the second thread differs, by about 40 us.
io_uring would add a dependency for no gain, and was not built into the replica.

## Segment writes

The same program with 8 KiB log writes, beside a burst of 4 MiB per replica every 125 ms:

| Segment writes | Mean log write, us | Time-weighted, us | Burst, ms |
|---|---|---|---|
| 2 MiB with `O_DSYNC` (kept) | 309, 260 | 461, 409 | 8, 7 |
| 256 KiB with `O_DSYNC` | 306, 273 | 341, 314 | 16, 15 |
| 64 KiB with `O_DSYNC` | 360, 292 | 404, 327 | 57, 43 |
| 256 KiB with `O_DIRECT`, one flush | 311, 261 | 425, 320 | 9, 8 |
| 256 KiB with `sync_file_range`, one flush | 317, 282 | 407, 334 | 12, 10 |

## Changes to the replica

| Change | Model mean, p99 in us | Replica CPU per commit | Kept |
|---|---|---|---|
| 1. Blocking log writes, full gossip reports | 1,156, 4,242 | 10.2 us | |
| 2. Row 1 with gossip of lengths only (12cf54e) | 1,129, 3,542 | 9.4 us | Yes |
| 3. Row 1 with a log thread for writes above 2 KiB (40bada2) | 967, 4,014 | 14.0 us | See below |
| 4. Rows 2 and 3 | 839, 2,941 | 14.1 us | See below |
| Row 4 with all readers on one replica, so that the other two form an undisturbed quorum | 868, 2,953 | 13.9 us | No |
| Row 4 with segment writes of 256 KiB | 899, 2,772 | 14.1 us | No: bulk throughput also falls by 25% |
| Row 4 with one log for bulk and dependent streams | 897, 3,626 | 13.8 us | No: the maximum also doubles, to 13 ms |

In a later run, polling instead of sleeping during a background write took row 4 from 863 to 755 us, for 28% more CPU. It was not kept.
These four rejected variants were switches of one or two lines, and are not in the history.

Sending acknowledgements before readers' replies and keeping a tail's capacity (7669b80) were not measured alone.

## The log thread wins in the model and loses in the night

| Pair | Night with blocking writes, us | With the log thread above 2 KiB, us | CPU seconds of the replicas |
|---|---|---|---|
| Scale 0.015 | 1,606 | 1,768 | 23, 28 |
| Scale 0.012 | 1,380 | 1,679 | 18, 24 |
| The same again | 1,342 | 1,482 | 17, 21 |
| All urgent threads at niceness -15 | 1,378 | 1,485 | 18, 22 |
| The same again | 1,340 | 1,311 | 17, 21 |

The night has 30,000 commits/s in bursts that fill every core. In 7.5 s the log thread ran for 1.4 s and waited 1.2 s for a core. The
replica's thread also sleeps between requests, so a relay probably pays for three wake-ups per send; a thread that is blocked in a write
needs none. A higher priority requires a privilege, and gained nothing with blocking writes.

The log thread therefore takes only writes above 1 MiB (`StorageLimits::max_blocking_write_size`), so that a large record does not
block the replica's thread for its write. That value itself was not timed. With blocking writes, the night at scale 0.015 had 1,606 us with
gossip of lengths, and 1,700 and 1,396 us with full reports: **no gain in the night is shown.** A machine with spare cores, or a night with
the model's commit rate, may be faster with 2 KiB.

## Throughput

With one `append_record` per record, a client makes three system calls per record, and a group takes 0.44 M records/s at 1.8 us of
replica CPU each. `append_records` (67cc986) sends a batch in one request, which costs 0.25 us per record. These records were
mostly zeros. journal-throughput.md continues with order messages.

| Log writes | Writers, with 512 records of 64 bytes per commit | M records/s | p99, ms |
|---|---|---|---|
| Blocking, from new log files | 9 | 2.9 | 3.9 |
| Log thread, from new log files | 9 | 3.2 | 3.8 |
| Log thread, recycled log files | 9; 7; 5 | 3.8; 3.2; 2.4 | 2.3; 2.1; 2.4 |

The target of 3 M/s with p99 under 2 ms was missed. Blocking writes, which these batches get by default, were not timed on recycled files.
On a shared machine with 2 cores, `batched-cold` and `batched` reach 0.8 and 0.4 M/s. There, a serial commit's median is 239 (197-277) us, against
226 (216-294) us for a minimal probe, in five alternating runs.

The first 128 MiB also extend the log files with zeros (the row `batched-cold`), during which p99 is about 4 ms.

## Wrong guesses

- **One message per batch of streams would save CPU.** The frames of one pass already share a system call, and decoding them is about
  2% of the replica's thread. With the log thread, 57% of it is in the kernel: 21% in `send`, 15% in `epoll` and 10% in `recv`. No function
  of the replica exceeds 3%, and `memmove` takes 7%. It was not built.
- **Segment writes and readers cause the mean.** Pacing the former and moving the latter changed it by less than the noise. Readers
  therefore still share the replica's thread for their sockets.
- **An even load models the night.** It ranks the log thread wrongly.

A commit waits for the rest of one write and all of the next, so the floor on this disk is about 1.5 x 0.3 ms plus two wake-ups.
