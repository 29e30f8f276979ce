# Matching in the gateway's process

## Problem

At 5b9f063 every match request was a message to an engine. On 500 one-core machines 90% of them left the session's machine, and the slowest sessions
waited up to 0.9 ms per step for the gateway. On one machine, gateways and engines together took 1,906 of the night's 7,875 CPU seconds, mostly for sockets and wake-ups.
[Copies in engines](engine-routing.md) could not help a machine without an engine, and 40 engines cannot be on 300 machines.

## Options

| Option | Decision |
|---|---|
| One more engine process beside each gateway | Not built. It removes the round trip, but keeps two context switches and four system calls per step, on the session's only core |
| The gateway maps the images of the engines on its machine | Not built. It serves only one large machine, and needs a protocol that pins slices across processes that can die |
| The gateway maps a host's images | Rejected. `live`'s books would check themselves, and the `sim` host can be on another machine |
| The gateway copies all instruments of its sessions, and engines match nothing | Not built. A basket on 500 instruments with two steps a minute would double its machine's book building |
| The gateway copies whole partitions (973d7f1) | Replaced once chunks were stored by instrument. On 36 one-core machines whose hosts ran at their own pace, such copies added 1.1 GB to 2.3 GB of traffic. A basket's machine dropped and restored 1,400 of them |
| **The gateway copies the instruments whose requests pay for them** | Chosen. It is the earlier rent-or-buy rule, moved to where the demand arises |

The rule now needs no messages, so the preferred engine, the demand probes, the copies in engines and the choice of standbys are gone. A failover is a copy that starts at once.

A copy follows the gateway's sessions and not the coordinator's window. On a large machine one gateway with several threads shares one copy, where several gateways would each build the busy instruments.

## One machine

`bench/night.py --scale 0.04 --seed 7411 --no-kills` on a quiet machine with 32 cores, under `perf record -F 300`. The runs alternated, and all verdicts were correct.

| | Engines, CPU s | Gateways, CPU s | Night, s |
|---|---|---|---|
| Before, with four gateways | 57, 63, 50 | 54, 59, 48 | 34.2, 47.0, 26.8 |
| 973d7f1, with one gateway of six threads | 15, 15, 14 | 48, 50, 44 | 33.3, 32.6, 26.2 |

That is 48 CPU seconds of about 450 in the median runs. The duration did not change beyond the noise, because the commit hid the exchange.

## Separate machines

The questions were how long a busy session still waits for its gateway where most machines have no engine, and what a copied message costs.
30 one-core machines and a launcher ran `--scale 0.01 --seed 7412 --no-kills --strategies 18 --engines 3`, with slices of 262,144 messages. The rows alternated.

| | Remote requests, of 20,300 to 20,700 | Wait per exchange of the busiest session, us | Of the second busiest, us | Engines and gateways, CPU s | Night, s |
|---|---|---|---|---|---|
| Before | 16,422, 16,127, 16,212 | 364, 421, 471 | 1,463, 807, 889 | 6.2, 5.9, 5.6 | 16.3, 15.2, 13.3 |
| 973d7f1 | 5,412, 5,413, 5,483 | 68, 52, 80 | 173, 170, 152 | 4.6, 4.0, 3.8 | 15.6, 13.0, 13.6 |
| With copies from the login, and other changes to placement, feed and commits | 1,123, 1,531, 729 | 124, 108, 150 | 8, 7, 95 | 6.0, 5.4, 5.2 | 9.4, 11.7, 9.1 |

In the last row a copied message cost 164 to 173 ns, which is below the policy's 200. The `live` sessions of a full night receive about 12.6 G events. If none shared a gateway, as is nearly so on 500 machines,
the copies would thus take about 2,100 CPU seconds, spread over 300 machines. On 131 machines sessions share instruments, so that is an upper bound. Neither size was measured with the last row's code.

## Wrong guesses

| Guess | What happened |
|---|---|
| A copy that is idle for 16 slices can be dropped | Hosts now run at their own pace, so no engine has a session's slice, and each return costs a restore. Such copies stay for 256 slices, and start at the login (26943b9) |
| One window per gateway suffices, if it follows the busiest sessions | A session that is handed over can arrive behind it, and was then matched remotely until it had caught up. Each group of sessions now has a window (02de8ca). With that, and a gateway for each moved session, the critical session of a night on 32 machines waited 43 us per exchange instead of 850 to 1,070, in one run at ef1c110 |
| Building eight slices ahead instead of two would avoid requests to engines | On 3 cores, 0 and 139 of 18,863 requests went to engines, against 4 and 0. Not kept |
| A copy of a `Catalog` behaves like the original | Its limit on listings was the vector's capacity, so a gateway failed at a late listing. One night had passed before 02de8ca landed, and the following ones failed. Fixed in 9ba1cde |

## Not built

On one machine, engines still build indexed images that almost no request reads; they take about 14 CPU seconds in the table above, with publishing. A restore reads whole partitions from the journal,
not single instruments from the publisher. Two small windows that meet do not merge.
