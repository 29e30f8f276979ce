# Smaller session records

## Problem

A dependent step's record is written to three logs and three segments, and crosses the network twice. The probe of a round took 300 s with records of 400 bytes in the log,
and 247 s with 80. Every field was absolute, so a timestamp took 7 bytes and a symbol 8, twice per report. A `live` report was saved in a forecast, and again when it was delivered.

## Options

| Option | Decision |
|---|---|
| Compress each record with a zstd dictionary | Not built. It cannot subtract timestamps or tokens, costs microseconds with cold tables, and makes the dictionary a stored format |
| Differences within one record only | Not built. A step has about two orders and two reports, so most fields would stay absolute, and the second copy of a report is in the next record. Estimated: 100 bytes |
| Omit the delay, which the environment can draw again | Not built. It saves 3 bytes of a report, but a replay would then depend on the delay rules instead of the stream |
| **Predict each field from the stream's earlier entries** | Chosen. One function per entry both writes and reads, so the two cannot disagree |

The price is that a reader cannot start at any record. A reset follows each checkpoint of the session, an audit saves its context in its own checkpoint, and a restarted `replay` reads
`live` from the start, as its strategy does. A compact entry without a preceding reset is an error, not a wrong value.

Frontiers do not change the context, because staging a record appends them and takes them back. Outside clients keep the positional form: their records are few.

## Result

Mean bytes, in `bench/night.py --scale 0.005 --seed 11 --no-kills`:

| | Order or timer | Report in a forecast | Delivered `live` report | `live` record | `sim` record | `replay`, per `live` record |
|---|---|---|---|---|---|---|
| Before | 32.4 | 45 | 44.8 | 261 | 188 | 111 |
| After | 8.4 | 9.5 | 1.4 | 50 | 47 | 34 |

The record columns omit the venue's checkpoints, which are unchanged at 324 bytes. At this scale they add 41 bytes per record. A full night has a tenth as many per step.

By itself, in alternating runs of `--scale 0.03 --seed 7414 --no-kills` on 32 cores, with slices of 524,288 messages:

| | Journal per copy, with the feed, GB | Replicas, CPU s | Night, s | CPU time that the host withheld, s |
|---|---|---|---|---|
| Before | 0.50 | 39.0, 43.8, 37.7 | 24.6, 34.2, 23.4 | 19, 101, 9 |
| e0d2b3a | 0.34 | 23.0, 32.1, 28.2 | 18.4, 42.1, 26.8 | 0, 178, 37 |

Replicas take about 28% less CPU time. The duration followed the host's load, so these runs show no change in it.

## Not built

A forecast that repeats unconfirmed reports of the previous one stores them again. The digest of the inputs is 5 bytes of every record.
