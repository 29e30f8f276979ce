# A journal group's tail latency at 3 M records/s

Figures are from a VM with 32 AMD EPYC cores and one virtio disk that the three replicas share. They are the median and range of three
runs of `journal_commit DIR 28 7000 batched`: 8 writers, each of which appends 512 records of 64 bytes and waits for their commit.
Runs vary by 10%, so only figures of one table compare.

## Problem

The target is 3 M records/s with p99 under 2 ms. A group had 3.0 M/s with 2.8 ms, on records that were mostly zeros and cost the segment
file almost nothing. The records are now order messages that zstd halves, and each is read back and compared.

## Causes

The switches are in 874263a.

| Variant | M records/s | p99, ms | Replica CPU per record, us | Segment file, MB |
|---|---|---|---|---|
| Before | 2.84 (2.35-3.05) | 3.3 (2.9-6.2) | 0.48 | 661 |
| 1. Segments in parts of 128 KiB with `sync_file_range`, and one flush | 2.81 (2.78-2.97) | 2.3 (2.1-2.4) | 0.50 | 661 |
| 2. Huffman coding without zstd's match search | 3.26 (3.08-3.43) | 2.6 (2.5-2.7) | 0.28 | 842 |
| 1 and 2 | 2.89 (2.88-3.01) | 2.3 (2.2-2.4) | 0.31 | 842 |
| 1, and 2 when 16 MiB wait (**kept**) | 3.23 (3.04-3.56) | 1.8 (1.7-2.0) | 0.44 | 687 |
| 3. Row 1, and 2 when 4 MiB wait | 2.88 (2.81-3.15) | 2.1 (1.9-2.1) | 0.46 | 707 |
| 3 with parts of 64 KiB | 2.92 (2.55-2.99) | 2.1 (2.0-2.3) | 0.46 | 709 |
| 3, waiting for each part | 3.07 (2.69-3.18) | 2.0 (1.9-2.2) | 0.36 | 771 |
| 3 with a flush per 256 KiB instead of parts | 2.88 (2.70-3.10) | 2.3 (2.0-2.3) | 0.38 | 778 |
| 3 with the log thread above 64 KiB | 2.96 (2.88-3.22) | 2.2 (1.9-2.3) | 0.53 | 713 |
| 3 with the log thread above 2 KiB | 3.17 (2.92-3.28) | 1.9 (1.9-2.3) | 0.49 | 723 |
| 2 with segments that are never flushed, as a bound | 3.45 (2.99-3.91) | 1.8 (1.4-2.5) | 0.27 | 842 |

- **A log write waited behind a segment write of 1 to 2 MiB.** Compression now paces the parts. Writes with bulk segments stay whole,
  because a commit waits for them.
- **Level 1 compresses only about 3 M of these records per second.** Beyond that the backlog grows, and at 256 MiB a replica drops
  appends. One run had a commit of 261 ms. Huffman coding alone stores 27% more, so only a thread that lags uses it.
- **A direct write takes one device descriptor per physical page.** Alternating buffers in one process on 2 cores, a huge page took a
  write of 128 KiB from 205 and 187 us to 184 and 166 us, and one of 1 MiB from 813 and 749 us to 517 and 476 us. It is kept.

The log thread stays at 1 MiB, because it loses in the night (journal-latency.md).

The first 128 MiB also extend the log files with 1 MiB of zeros at a time, during which p99 is 3.5 (3.0-4.3) ms. It is 2.9 (2.8-3.2) ms
with 128 KiB, and 2.6 (2.3-2.6) ms without zeros. That is unchanged, because without zeros every serial commit flushes metadata.

## Result

The kept row was the best of twelve, and a second VM did not repeat it. **The target is missed by about 10%**; one of these nine runs
with the huge page met it.

| Variant | M records/s | p99, ms |
|---|---|---|
| 7 writers | 2.83 (2.71-2.88) | 1.92 (1.88-2.12) |
| 8 writers | 2.84 (2.81-3.13) | 2.20 (1.97-2.26) |
| 9 writers | 3.17 (3.13-3.17) | 2.29 (2.24-2.29) |
| 8 writers, without the huge page | 2.91 (2.70-2.98) | 2.14 (2.02-2.33) |
| 8 writers, row `device` | 9.2 (9.1-9.9) | 0.64 (0.59-0.64) |

The huge page's gain is below this noise. What remains is the mean of 1.4 ms: p99 is 1.6 times the mean, against 1.4 on the bare device
and 2.7 before. The device is not the limit. Its row has no segment file, and its writers resubmit at once, so each commit takes one
write. A real writer resubmits after the next write has started, and waits for two. The next candidates are the replica's five copies
of each log write and direct writes of segments, neither of which was tried.

Alternating with ff1ff29 on a host that withheld 20 to 275 CPU seconds per run, with 5,000 as `COMMIT_COUNT`. The night follows the
withheld time in both versions, so a small difference would not show.

| Each run | ff1ff29 | With the three changes |
|---|---|---|
| Withheld CPU seconds | 28, 55, 275 | 20, 45, 81 |
| `batched`, M records/s | 2.74, 2.70, 1.93 | 3.14, 2.95, 2.57 |
| `batched`, p99 in ms | 3.0, 3.1, 5.6 | 2.1, 2.2, 3.2 |
| `serial` with 3,000 commits, p50 in us | 414, 395, 469 | 384, 461, 468 |
| `bench/night.py --scale 0.04 --no-kills`, s | 21.0, 24.9, over 40 | 21.0, 25.6, 26.4 |

The fast compression had a cost in the night. A checkpoint queues the tails of 1,100 streams at once, which counted as lag, and the journal
of a 4% night grew from 0.54 to 0.59 GB. With a2e9127, only full blocks count, and it is 0.54 GB again. Full nights still store 14.8 to
15.7 GB, against 14.6 GB with other seeds; the catch-up of the killed replica is the likely cause.

## One call per record

`append_record` makes three system calls in the client and one request in each replica. 590130e held back small records that followed an
uncommitted request within 0.5 ms. With 9 writers and before the changes above, the row `single` then had 3.16 (2.47-3.31) M/s, as
`batched` had 3.17 (2.49-3.33).

0d56773 removes it. A follower must see the last record of an idle writer, and a store runs only while it is called. So every client
needed a timer thread and a mutex, and no caller gained: sessions collect their entries into records of 32 KiB, or wait for each commit.
Nagle's algorithm would need no thread but keeps the system calls, and was not built.

## Wrong guesses

- **Log rotation or wake-ups cause the tail.** With 7 writers and parts of 128 KiB, four times as many rotations gave a p99 of 1.9
  (1.9-2.2) ms, and replicas that poll gave 2.0 (1.8-2.1) ms. Parts of 64 and 256 KiB without either gave 2.2 and 2.1 ms.
- **Pacing segment writes gains nothing** (journal-latency.md). That holds for the mean.
