# Thousands of strategies run in batches

## Problem

In release 5b9f063, 3,000 strategies cost 18 times the CPU time of 300, and their last verdict came 71 s after the last seal. A reconciled strategy has six processes, so 10,000 need 60,000,
and the kernel's default `pid_max` is 32,768. At 1,500, the relay's host already ran out of its 20,000 descriptors.

A profile of 1,500 strategies on 400,000 messages, on a loaded machine with 32 cores, showed two kinds of growth:

| Cost | Share of the samples | Why it grows faster than the strategies |
|---|---|---|
| The launcher's verdicts | 22% | Each looked for the check `replay-live`, which no run has. A missing stream made the reader scan the replicas again, and decode their manifests of all streams |
| Hosts, the scheduler and the relay's sort | 19% | Each visits all its sessions, periodically or in each round. With more sessions, there are more visits and each is longer |

## Options

| Option | Outcome |
|---|---|
| One process for a strategy's two audits, or no process for them | Not built. An audit must not share a process with a strategy, so four processes remain, which is 40,000 |
| Start replays and checks only after their sessions | Not built. 20,000 processes remain, and no verdict could start before the end |
| Make each loop over the sessions incremental | Not built. It removes no process, and 10,000 Python strategies would still need over 200 GB |
| Give hosts new sessions within one launch | Not built. The engines' window, the publishers and the gateways' copies would all have to return to the tape's start |
| **Launch the nodes once per batch of strategies** | Chosen |

A strategy's results do not depend on the others, and a launch that finds the feed sealed already exists: it is a resume. So the launcher gives the nodes a record with only the batch's strategies.
No node knows of batches, except that the coordinator's stream is named after the batch. Its window thus starts at 0, and `live` gets its whole feed from the sockets again. The name has the batch's first index and size,
so a resume may use other batches. Verdicts run during the next batch, and only those of the last one follow the last seal.

**A mistake.** `--feed-from` copies only the instruments of the record's strategies, which became those of the first batch. Later batches then passed on an empty feed. The plan now has the symbols of all batches
(`test_copied_feed_has_the_symbols_of_later_batches`). A node must take no other decision for the whole run from its record's strategies.

Readers no longer look for `replay-live`, and do not scan a group that is still shut down. `diff` of 1,500 strategies took 16.6 ms of CPU time per verdict before, and takes 1.3 ms, as with 150.

## Measurements

`bench/night.py --scale 0.0005 --seed 4601 --no-kills --strategies N` at commit 546e844, on a quiet machine with 32 cores and default limits. The first four rows alternated three times; the last ran once.
*Command* is the time to the written report. *Nodes* omits the launcher with its verdicts and pollers, and *all* includes them and the script.

| Strategies | Batch | Command, s | CPU seconds: nodes | All | Last seal to last verdict, s |
|---|---|---|---|---|---|
| 300 | 300 | 2.7, 2.5, 2.8 | 20.8, 18.9, 19.3 | 36, 33, 33 | 0.4, 0.3, 0.4 |
| 3,000 | 250 | 25.4, 24.7, 25.8 | 193, 187, 195 | 333, 322, 334 | 0.3, 0.6, 0.2 |
| 3,000 | **500** | 21.1, 19.7, 20.3 | 199, 187, 187 | 350, 321, 324 | 0.9, 0.7, 0.4 |
| 3,000 | 1,000 | 21.9, 20.3, 19.8 | 205, 201, 200 | 371, 353, 360 | 1.4, 1.5, 0.8 |
| 10,000 | 500 | 77.7 | 659 | 1,078 | 1.2 |

Ten times the strategies take 9.7 to 9.8 times the CPU time in each round. Batches of 1,000 are no faster than those of 500 and cost 9% more, and those of 250 take a fifth longer.
With 10,000, the report follows the last verdict by about 5 s, most of which the portfolio took in a run on a loaded machine.

The script then called one of those 10,000 verdicts wrong, and two with seed 1. Each is a `clock_reader` that submits at most four orders on this short tape, and its defect starts with the fifth.
Since 4cb1dab2 it counts each path's exported orders, and still expects one exact pair of verdicts. It reported a planted `environment` for a clock reader with more orders.

The report of 10,000 strategies has 124 MB. On a loaded machine, Chromium loads it in 2.4 s, selects a row in 0.1 s, searches in 0.3 s and sorts in 0.5 s, so the page was not changed.

## Not built

- A batch's sessions end together, and their verdicts start only then. That takes 3.1 s for 300 strategies at scale 0.1, so a full night probably misses the aim of 5 s. The scans would have to follow the running streams.
- Batches do not overlap, so a slow strategy delays the later ones, and cores idle at each batch's end.
- The replicas restart with each batch and scan their segments, as does the launcher's reader.
- Clusters have one batch, because their runs must continue without the launcher.

[worker-resources](worker-resources.md) later reduced a strategy's processes and descriptors.
