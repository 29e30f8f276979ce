# The speed of verify and export

## Problem

On 4% of the night and 32 cores, `lomond verify` took 19 s, which extrapolates to as long as the night itself. Exports of the raw
feed and of all reports took 5 s and 3.6 s, on one thread.

The figures below are CPU seconds on a night of `bench/night.py --scale 0.001 --seed 5 --engines 2 --no-kills`: 800,000 messages and
1,100 sessions. The machine had 2 heavily loaded cores, so they show work saved, and nothing about parallel speed-up.

## Verify

Each session decoded its partitions and built its own books. Strategies share the busy instruments, so most of the profile was
`decode_chunk`, zstd and `OrderBook`, repeated hundreds of times.

| Step | CPU seconds |
|---|---|
| Before | 6.8, 7.0, 9.0, 9.2 |
| One pass: each slice is built once, on all cores, and every session reads it | 2.8 (one run, beside the 9.2) |
| Valid feed inputs are checked without a `SessionEvent`, whose copy and symbol lookup were 16% of that profile. Measured together with a faster book | 2.1, 2.4, 2.4 |

What remains is mainly the merge and the digest of each session's inputs, which is the check itself. The scans of whole replica
files now also overlap the comparison of their streams; that saves no CPU time and was not measured.

| Way to share slices | Outcome |
|---|---|
| A cache in front of independent readers | Not built: sessions that run one after another would need the whole day in memory |
| Advance every session to a common time, on a thread pool | Not built: a reader looks ahead to its next feed event, which can be any number of slices away |
| A thread per session, blocked on a window of four slices | Chosen. The readers are unchanged. A pass has at most 512 threads, which share one store per core |

## Export

Up to 16 threads now merge slices or format strategies, and `OrderedOutput` writes their parts in order. The bytes are the same.

| Export | Before | After |
|---|---|---|
| Raw feed | 0.19-0.21 | 0.20 |
| All reports, `jsonl` | 0.15 | 0.17-0.18 |

For the feed, a branchless sort and not filtering an unfiltered slice cut user time from 0.15-0.17 to 0.11-0.15 s, and system time
rose by as much. Any gain in elapsed time therefore comes from the threads, and is not measured here. One strategy's export, and the
feed as a table, still use one thread.
