Superseded by [feed-by-instrument.md](feed-by-instrument.md). Runs of earlier releases have this format.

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

## Compression per column

zstd level 1 took two thirds of the codec's time. Each column of one slice with 2,000 instruments was then measured alone, in
bytes, encoding ns and decoding ns per message:

| Columns | Uncompressed bytes | Level 1 | Huffman coding only | Chosen |
|---|---|---|---|---|
| Types, locates and the six widths | 6.20 | 1.78, 54, 23 | 1.55, 22, 12 | Huffman |
| The six columns of number bytes | 6.67 | 5.92, 42, 18 | 5.93, 31, 18 | Uncompressed |
| Bodies of other messages | 0.25 | 0.11, 5, 1 | 0.15, 4, 2 | Level 1 |

Matches among widths are accidents, and cost more bits than the literals that they replace. The format already allowed each
of these choices. With coders whose pointers no store can alias, and one bounds check per 128 messages, `feed_stages` gives on
6 M messages of 2,000 instruments:

| Codec | Bytes | Encode ns | Decode ns |
|---|---|---|---|
| zstd alone | 12.24 | 132-144 | 46-51 |
| Columnar, level 1 for every column | 7.71 | 108 | 66 |
| Columnar as chosen (commit 14a1310) | 8.27 | 52 | 37 |

A night's feed grows by 0.45 GB per copy. Because encodings now differ between builds, a resumed sequencer compares decoded chunks.

## Small columns

On a cluster each machine decodes its chunks twice, and building Huffman tables showed in the profile. These are the results for 8 M messages of the news
night, with columns below a threshold left uncompressed. *Sent* is the bytes per tape message that 118 hosts subscribe to. Each row is one run on a loaded machine.

| Slice | Threshold | Bytes | Sent | Encode ns | Decode ns |
|---|---|---|---|---|---|
| 131,072 | **96** | 8.47 | 281 | 107 | 67 |
| | 384 | 9.90 | 314 | 66 | 44 |
| | 1,024 | 10.72 | 342 | 55 | 36 |
| 524,288 | **96** | 7.84 | 266 | 70 | 46 |
| | 384 | 8.01 | 269 | 74 | 50 |
| | 1,024 | 9.09 | 293 | 61 | 42 |

384 saves a short night a third of the codec's time, and was committed first (94fa2d8, removed in 166336a). The next cluster run showed that a byte costs a small machine 25 ns
in its network tunnel. The 1.4 further bytes then cost as much as the time saved, so the threshold stays at 96.

## What to know

- The real excerpts have few symbols and so large chunks. No full real day has been measured.
