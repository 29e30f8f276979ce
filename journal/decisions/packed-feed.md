# Packing the feed into bits

## Problem

The feed is over four fifths of what a cluster sends: a full night on 131 machines moves about 40 copies of it ([feed-traffic.md](../measurements/feed-traffic.md)). So a byte per message is 30 GB.
[The sections' codec](feed-by-instrument.md#the-codec) rounded each number up to whole bytes, and named an order by the distance of its reference, which counts the adds of all instruments.

## The limit

These are bits per message, for one slice, with an ideal code for each number's width and its other bits stored as they are. An order that was added in the same section is named by its *age*, the number of the instrument's adds since then.

| Tape | Kind | Time | New reference | Changed order: by age; by distance | Shares | Price | Other | Bytes |
|---|---|---|---|---|---|---|---|---|
| Generated, 2,000 instruments | 2.2 | 23.5 | 7.6 | 5.6; 10.1 | 1.8 | 3.0 | 0.9 | 5.6 |
| Nasdaq 2019-12-30 midday, 3 symbols | 2.0 | 21.7 | 5.0 | 3.8; 8.2 | 1.5 | 3.5 | 0.7 | 4.8 |

Nanosecond timestamps are over half of that, and are noise.

## Options

| Option | Decision |
|---|---|
| Huffman or ANS tables for the widths | Not built. A section has 260 messages on average, and must decode alone |
| A new reference's width predicted from the time; a price from its side | Not built. They would save 0.6 and 0.3 bits |
| Naming an order by its position in the book | Not built. A reader would need the books before it could decode |
| **Fixed codes: five bits of width for times and references, and exponential Golomb codes for the rest** | Chosen |

## Result

`feed_stages` on a loaded machine, alternating. Bytes include each record's hashes and its merge order; times are CPU nanoseconds per message.

| Tape | Byte-aligned: bytes; encode; decode by instrument | Bit-packed |
|---|---|---|
| Generated, 16 M messages | 8.59; 54; 29 | 6.69; 71; 31 |
| Generated, 8 M messages, two runs | 8.66; 50, 48; 27, 26 | 6.78; 68, 77; 30, 33 |
| Nasdaq midday | 6.93 | 5.32 |
| Nasdaq premarket | 7.01 | 5.62 |

That is 22% of the feed's bytes on the network and on the replicas' disks. It costs one machine about 25 CPU seconds a night, mostly in the sequencer's search for each changed order among the adds.
With a load for every field, decoding took 33 ns instead of 30; one load now serves a flag or kind and the number after it.

## Not built

Attributed adds and trades, 1.2% of the messages, still store their changed bytes, and take about 0.2 bytes per message.
