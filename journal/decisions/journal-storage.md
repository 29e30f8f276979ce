# Journal storage

## Problem

A night has 40 M dependent commits of 100 to 300 bytes on 1,100 streams, and 8 GB of compressed feed on 257 streams. A
commit must cost one flush, a copy must fit in 20 GB, and a test run with 270 streams must start and stop in tens of
milliseconds. Only the chosen options were built. Timings are from a heavily loaded machine with 2 cores.

## Options

| Question | Options | Choice |
|---|---|---|
| How to flush? | A probe measured 0.56 to 0.62 ms per commit with append and `fdatasync`, and 0.29 to 0.42 ms overwriting with `O_DIRECT` and `O_DSYNC` | Overwrite a recycled log |
| Keep the log as the final copy? | A flush may not rewrite a block with acknowledged data, so it takes 4 KiB: up to 160 GB a night | Move records to compressed segments of about 64 KiB |
| When to write the log's zeros? | 128 MiB per replica at each start, or on demand | A write that passes the end also doubles the file, by at most 1 MiB |
| Which thread flushes the log? | A flush thread adds two wake-ups per commit. On the loop's thread, a commit is `epoll`, `recv`, `pwrite` and `send` | The loop's. What arrives meanwhile is the next batch. Compression, segment writes and segment reads have two other threads |
| A file per stream, or one? | A checkpoint would need 1,357 flushes, and a slice of feed 257 | One. The price: damage in its middle makes the replica copy everything after it |
| Hash per record, or per segment? | 8 incompressible bytes per record are 320 MB a copy | The chain covers each record, and only its ends are stored. A record costs its size prefix |
| Trust the disk at start? | Trust the index and fail later, or verify everything | Verify, off the loop's thread. The other two replicas keep committing meanwhile |
| How to flush 257 local streams? | At each seal, or once | When the store's last open sink is sealed. A backtest can be repeated |

The log, the segments and the manifest hold the same complete stream state, about 100 bytes. Separate record types for
promises, truncations and seals would be smaller, but the log is padded anyway, and replay is now one rule. One scanner
serves a starting replica, the local store and readers without a cluster.

## Wrong guesses

- **Emulating power loss needs a second storage mode that buffers writes.** Changes wait in memory until one call writes
  and flushes them, so SIGKILL already drops all unflushed data. `drop_unflushed_writes` only moves an injected flush
  delay before the write. Torn writes are left to the simulated disk, as are the unflushed parts of a segment write
  (journal-throughput.md).
- **Checksums detect truncation.** Three files that are cut short look like an earlier, valid journal. The manifest
  keeps the commit lengths in another file, so that the loss becomes an error with the record's index.
- **A reader of a running replica can keep the log entries that it has read.** After a rollback the replica uses the same
  sequence numbers for other updates. The scanner now drops its entries when either log file is recycled.

## Measured

| Measure | Result |
|---|---|
| Three empty replicas, from `fork` to the first takeover | 9, 17, 19, 20 and 62 ms |
| Shutdown of three replicas with 323 streams | 41, 44, 58, 147 and 185 ms |
| One copy of 155,000 random records of 1 KiB on 1,100 streams | 0.55% more than the records |
| Opening that journal and reading one record, CPU time | 3 ms after a shutdown; 1.1 s while it runs |
| Then seeking in each of the 1,100 streams, CPU time | 30 ms; 50 ms |

`journal-latency.md` has the later measurements of io_uring, a log thread, one log for both stream classes and paced
segment writes, on 32 cores.
