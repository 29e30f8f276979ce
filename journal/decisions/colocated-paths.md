# Both paths of a strategy on one machine

## Problem

The night had become faster but no cheaper, and it cost more on more machines: 237 GB and 34,200 CPU seconds on 131, and 312 GB and 40,900 on 499. [The profile](../measurements/night-profiles.md#what-the-cores-do) shows why.
Two thirds of the steady work belongs to rounds, of which there were 60 M for 68 M commits. Most bytes are the feed, which `live` and `sim` received on two machines. Replays followed 115 M records through a replica instead of the local relay.

A machine needs as many rounds as its busiest session has steps. So sessions with equal step counts should share machines, but a first run knows no step counts. It does know that a strategy's two paths have nearly the same, and the same instruments.
[An earlier look](../measurements/feed-traffic.md#placement-is-no-remedy) rejected that placement, because it slows the busiest sessions. The balancer now separates those within the first 15 s.

## Options

The closed loop of `balanced_night_test.cpp`, changed so that two sessions form a strategy. Cells are means of six seeds: the night in seconds, and millions of rounds. Times differ by 2% between seeds.

| First placement; target of an eviction | 132 machines | 249 | 498 |
|---|---|---|---|
| Apart; the fastest, as before | 786; 34.6 | 703; 48.3 | 674; 64.0 |
| Together; the fastest | 799; 34.5 | 718; 48.1 | 675; 58.5 |
| Together on 100 machines; the fastest | 812; 34.2 | 715; 46.2 | 694; 55.5 |
| Together on 100 machines; the fewest added rounds | 803; 33.5 | 710; 40.9 | 711; 40.8 |
| **Together; the other path's machine, or the fewest added rounds** | 780; 34.1 | 720; 43.3 | 682; 47.7 |

With the last row, a session is apart from its other path for 19 to 22% of the tape, against 33 to 43% with the second.

**Wrong guess:** that a dense start makes the cost independent of the cluster's size for free. It does make it independent, but the night on 498 machines is 5% longer, probably because the busiest sessions then find few quiet groups. It was not built.

Gathering the light sessions on about 20 hosts during the run was not built either. On 132 machines they already share the rounds of a busy session, so it would save only books and feed. The 14 widest strategies have about half of those, and a core can serve only two of them within the night.

## On separate machines

**The question:** how many bytes, rounds and CPU seconds do these changes save, and do they lengthen the night?

`bench/night.py --scale 0.12 --seed 8501 --no-kills`, without predictors, on one-core VMs and a launcher with 8 cores. The builds alternated, and every verdict was correct.

| 43 machines, `--strategies 100 --engines 13`, as the night loads 131 | Last verdict, s | GB sent | Nodes' CPU seconds | Thousand rounds | Handovers |
|---|---|---|---|---|---|
| Before | 107.7, 106.3, 107.6 | 13.3, 14.0, 14.2 | 1,316, 1,371, 1,361 | 1,345, 1,346, 1,320 | 95, 102, 98 |
| Together | 106.3, 104.4, 112.9 | 10.6, 12.7, 12.0 | 1,236, 1,344, 1,355 | 1,228, 1,396, 1,278 | 61, 75, 77 |
| Also the cheapest target | 102.4, 106.6, 109.0 | 11.1, 12.1, 11.5 | 1,250, 1,335, 1,309 | 1,243, 1,361, 1,274 | 74, 82, 82 |

| 60 machines, `--strategies 72 --engines 10`, as it loads 249 | Last verdict, s | GB sent | Nodes' CPU seconds | Thousand rounds | Handovers |
|---|---|---|---|---|---|
| Before | 90.4, 96.4, 94.1 | 10.7, 10.7, 10.1 | 1,054, 1,027, 994 | 1,291, 1,285, 1,268 | 52, 53, 52 |
| Together | 90.0, 85.9, 100.6 | 8.4, 8.6, 8.7 | 953, 953, 928 | 1,034, 1,070, 1,052 | 32, 32, 31 |
| Also the cheapest target | 90.8, 96.1, 91.9 | 8.5, 8.6, 8.4 | 928, 933, 901 | 959, 923, 975 | 39, 36, 30 |

The placement saves 15 to 19% of the bytes and 3 to 8% of the CPU time. The targets save another 10% of the rounds where machines are to spare, and nothing that these runs can show on the denser cluster. Neither changes the duration.

Two other shapes could have suffered: one whose wide strategies are bound by the CPU, and one whose load moves. They ran on the 43 machines, without and with both changes.

| Night | Last verdict, s: before; after | GB sent | Nodes' CPU seconds |
|---|---|---|---|
| `--shape baskets --scale 0.12 --seed 8503` | 69.9, 65.0, 64.9; 63.5, 64.0, 61.3 | 11.2, 11.2, 10.9; 8.8, 9.7, 9.6 | 624, 602, 590; 560, 579, 571 |
| `--shape news --scale 0.06 --seed 8502` | 100.8, 96.8, 87.3; 89.9, 97.8, 92.7 | 8.5, 8.4, 8.3; 6.4, 6.5, 6.5 | 1,051, 1,108, 1,015; 980, 1,002, 966 |

In [full nights](../measurements/night-profiles.md#the-full-night-with-colocated-paths), 307 machines sent 241 GB, against 311 GB on 249 before. **On 131 machines, the saving of bytes did not carry over:** 233 GB against 237.

## Built and removed

The same machines ran these later, each row with the changes above it. Their speed drifted by a tenth, so the CPU time is relative to that of the workers, which do the same work in every run.

| Change | 60 machines: last verdict, s | Log writes per round | Nodes' CPU time | 43 machines: last verdict, s | Log writes per round | Nodes' CPU time |
|---|---|---|---|---|---|---|
| None | 95.6, 97.6, 105.4 | 2.31, 2.25, 2.28 | 5.43, 5.33, 5.45 | 122.4, 103.9 | 2.24, 2.21 | 4.50, 4.46 |
| A round that is ahead wakes its local replica only after the peer has answered, so that another machine's round may flush it first (81b86bf1) | 94.8, 95.9, 102.5 | 2.16, 2.13, 2.14 | 5.25, 5.24, 5.35 | 114.7, 108.5, 110.8 | 2.01, 2.04, 2.02 | 4.37, 4.45, 4.38 |
| A record that is ahead waits for any round in flight (2f77132e) | 97.7, 91.5, 95.7 | 2.12, 2.17, 2.12 | 5.30, 5.24, 5.24 | 115.2, 111.4, 110.3 | 1.99, 2.10, 2.06 | 4.37, 4.37, 4.41 |
| An evicted `sim` session takes along a `replay` host that has no other strategy (e8a4826c) | 100.4, 89.6, 96.9 | 2.12, 2.18, 2.12 | 5.26, 5.36, 5.30 | 127.3, 105.5 | 1.96, 2.17 | 4.44, 4.52 |

All three were removed in ebd20f6a. The first saves 6 to 9% of the log writes, but only 2% of the nodes' CPU time and about 1% of the machines', and adds a state in which a commit waits for a wake-up. The second changed neither rounds nor time, and the third no bytes.

**Wrong guess:** that half of the local flushes would find another machine's round. A sixth to a fifth did.

## Not built

- A run of at most 32 strategies keeps its paths apart if it has the machines, because it would gain little and wait for the first handovers.
- A resumed run keeps its groups, and places each session by itself.
