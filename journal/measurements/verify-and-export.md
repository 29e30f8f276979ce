# `verify` and `export` on a large night

At 5b9f063, `verify` of a full night did not finish in 100 s on 8 loaded cores, and the `inputs` of its busiest strategy took 33 s to export, although its replay takes 3 s.

The reference night at scale 0.1 with seed 4602, on a quiet machine with 32 cores. Commits e114b59 and 546e844 alternated three times, each on its own run of the same tape. **A full night was not measured.**

| Command | Before, s | After, s | CPU seconds before | After |
|---|---|---|---|---|
| `export` of 2.4 M `inputs` as 1.4 GB of JSON lines, to `/dev/null` | 2.57, 2.64, 2.56 | 0.87, 0.85, 0.64 | 2.6, 2.6, 2.6 | 3.5, 3.1, 2.7 |
| The same into a pipe to `wc` | 4.49, 4.34, 4.20 | 2.22, 2.06, 2.10 | 4.4, 4.4, 4.1 | 5.0, 4.6, 4.9 |
| `verify` | 8.8, 9.0, 8.5 | 9.9, 9.5, 9.1 | 140, 136, 131 | 123, 118, 116 |

## `export`

Most of the time went into formatting rows, on the reader's thread. Up to 16 threads now format blocks of 4,096 events and write them in order. Prices no longer go through a format string, and plain words are not escaped.
These changes were not measured apart. An export of 16 or more strategies already had a thread for each.

## `verify`

It has no single gap. At scale 0.03, hashing each delivered event was 24% of its samples, merging each session's instruments 17%, the scans of the sessions 17%, and comparing the replicas 14%.

The shared feed now ranks each slice once, as a host does, which halved the merging. The loop over events no longer builds an `Input` for each. That saves 12% of the CPU time, but **costs 8% in time on 32 cores**.
Only 12 to 15 cores are busy, so the thread that builds slices probably sets the pace, and it now also ranks. With 8 cores the CPU time should decide, which was not measured.

## Not built

- Ranking a slice while the next is built.
- Comparing the replicas while the sessions are checked.
- One pass over the files. `verify` reads each replica twice and the feed three more times, which matters if the journal exceeds the page cache.
