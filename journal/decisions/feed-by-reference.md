# Journalling the feed once

## Problem

No strategy may act on an unsaved input. Copying the feed into each strategy's stream would write 12 G events x 32 bytes
x 3 replicas = 1.2 TB per path. The feed is therefore saved once, and a host proves by hash that what it received is what
was saved. The remaining questions were the layout, and how to keep the serial work under 100 ns per message.

## Layout

Only the chosen layout was built; the others were rejected by arithmetic.

| Option | Consequence |
|---|---|
| One stream of whole slices | Each of 40 engines reads 6 GB to use a fortieth |
| One stream per engine | The stored bytes depend on the engine count |
| **One stream per fixed partition, plus manifests** | Readers select partitions. Manifests cost 0.016 bytes per message on 2,000 instruments |

A manifest commits after its chunks, so a reader that has one never waits for data that a crash could lose. Empty records keep
the record index equal to the slice index, but are written only before the partition's next chunk; an idle partition costs no
flush. Sequencing and normalizing 3 symbols in 10 slices takes 2 ms of CPU on the memory store.

Book checkpoints share one separate stream. Inside the partition streams, every reader would transfer them.

On the wall clock a slice is too long to wait for, so manifests also hash each tick. With 1 ms ticks, 2,000 instruments and
4 M messages/s, they grow to 1.0 bytes per message.

## Cost

CPU ns per message with slices of 524,288, on the memory store and a shared 2-core VM at load 3 to 9; one run each.

| Stage | 1 instrument | 2,000 instruments |
|---|---|---|
| Reading, keying, splitting and hashing a plain tape (the serial stage) | 28-47 | 34-35 |
| The sequencer without books or compression | 63 | 45 |
| With books | 161 | 128 |
| With books and compression | 213 | 273 |

Books and compression run in parallel by partition, overlapped with cutting the next slice and committing the previous one.
On gzip tapes the serial stage took 150 to 200 ns, so a full night needs a plain or zstd tape.

Small slices were expected to be faster, because they fit the cache. With 16,384 messages the last row took 186 ns on one
instrument, but 907 ns on 2,000: each book is visited for only a few messages at a time.

## Resuming

A restarted sequencer must produce the same bytes and notice a changed tape. Reading from the start proves both, but costs
minutes of CPU late in the night. Seeking to a checkpoint and sampling the file is fast, but misses an edit between samples. The
sequencer seeks only if the file's inode, size and status time are unchanged, and otherwise reads everything. One rule
serves both cases: a record that already exists is compared instead of appended. That also covers chunks that committed
without their manifest.

## Symbols that are listed late

A reader of selected symbols joins a partition at the slice in which one is listed. Restoring the partition from a checkpoint
there would need a position inside a slice on the wall clock. It is unnecessary, because orders cannot precede their listing:
the new normalizer only learns which earlier locates to ignore.
