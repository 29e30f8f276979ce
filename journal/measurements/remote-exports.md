# Exports of a run on a cluster

A reader of a cluster's stored run sent one request at a time, so the feed's 256 streams each waited for a round trip and a disk read per 128 KiB. An export of reports or outputs also had the replicas verify the whole feed of its strategies.

A source now requests its next batch as soon as it has the second. If that server falls silent for 200 ms, or the reply is invalid, the source asks all replicas as before. Reports, outputs and positions no longer verify the feed.

The reference night at scale 0.05 with seed 8104, on 22 one-core machines with 22 groups, read from an 8-core machine. The old build ran once and then the new one twice, on the same stored run, with equal hashes.
The first run may have found less in the page cache.

| Command | Before, s | After, s |
|---|---|---|
| `--stream feed --format raw`, 1.24 GB | 8.9 | 3.6, 3.6 |
| `--stream reports` of 60 quoters; of 2 index baskets | 1.11; 0.51 | 0.88, 0.70; 0.31, 0.27 |
| `bench/export_hashes.py`, 33 exports | 11.5 | 9.5, 9.3 |

Twenty times the last row is about three minutes, of which some part is fixed: each export starts a file server for every replica. **A full night was not measured.**

## Not built

- Starting only the file servers that a reader needs.
- Opening many streams at once. Each still costs two round trips.
- One pass over a session. The first finds its halt, which decides the reports that count.
