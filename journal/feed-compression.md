# Compressing the journalled feed

## Problem

A night has 800 M messages of 31 bytes. The feed may take about 9 GB per copy, or 11 bytes per message with checkpoints.
Chunks are compressed separately so that a reader can select partitions, and the average chunk has only 2,000 messages.

## Options

- **zstd** level 1 on the chunk. Added in 6850c24, removed in c3f9091.
- **Columnar.** Timestamps become deltas; references, prices, symbols and match numbers become deltas from the instrument's
  previous value. Each kind of field has a column of widths and a column of bytes, and each column is one zstd level 1 frame.
- **None.**

Slices of 524,288 messages, per message. Times are CPU time in two runs on a shared 2-core AMD EPYC VM; the second run had
larger malloc thresholds.

| Tape | zstd bytes | encode, decode ns | Columnar bytes | encode, decode ns |
|---|---|---|---|---|
| Nasdaq 2019-12-30 midday, 3 symbols, 158 k messages | 10.81 | 132-150, 44-68 | 5.99 | 75-90, 60-62 |
| Nasdaq 2019-12-30 premarket, 13 symbols, 94 k | 11.01 | 118-163, 41-58 | 6.07 | 68-111, 39-64 |
| Generated, 1 instrument, 3 M | 10.22 | 97-126, 41-48 | 5.38 | 54-72, 33-51 |
| Generated, 2,000 instruments, 6 M | 12.24 | 164-166, 55-56 | 7.71 | 144-145, 79 |

## Decision

Columnar. Scaled to 800 M messages it takes 6.2 GB before checkpoints, where zstd takes 9.8 GB and misses the budget. It
also encodes faster, because zstd has less input. Its cost is 23 ns more to decode with many instruments, in a stage that
runs in parallel by partition.

No compression remains as a setting (3 to 20 ns each way, the upper figure when buffers are freshly mapped), for a one-core
backtest whose whole budget is 100 ns per message.

## What to know

- Small chunks cost twice as much per message as large ones; the likely cause is the set-up of up to 15 zstd frames each.
  Storing the low-order delta bytes uncompressed was not tried.
- The real excerpts have few symbols and so large chunks. No full real day has been measured.
