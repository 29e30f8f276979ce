# Full nights on one machine

## 46684ef7 against 5b9f063

`bench/night.py --scale 1 --compress-tape` with its three kills and no predictors. The two commits alternated on one 32-core AMD EPYC VM, and read the same tapes. Every verdict was correct.
The probe ran before and after each night of 46684ef7. **The targets of 250 s, of 5% above the probe and of 5,000 CPU seconds are missed.**

| Seed | 9401 | 9402 | 9403 |
|---|---|---|---|
| Command to last verdict, s: **46684ef7**; 5b9f063 | **338**; 424 | **300**; 407 | **297**; 418 |
| The probe before; after, s | 297; 244 | 217; 215 | 217; 220 |
| The night over the probes' mean | 1.25 | 1.39 | 1.36 |
| Stolen seconds: 46684ef7; 5b9f063 | 19; 1 | 1; 1 | 1; 1 |
| CPU seconds of the nodes and workers: 46684ef7; 5b9f063 | 7,609; 8,284 | 6,376; 7,672 | 6,488; 7,875 |
| Of the whole machine, with the pollers | 9,969; 11,630 | 8,777; 11,110 | 8,685; 11,433 |
| Written, GB, without the tape: 46684ef7; 5b9f063 | 67; 163 | 66; 158 | 69; 170 |
| Stored, GB | 33; 52 | 32; 51 | 33; 54 |

The first CPU figure still includes the polling of the relay, the replicas and early turns.

### What stands in the way

| 46684ef7 | 9401 | 9402 | 9403 |
|---|---|---|---|
| Limit: the first CPU figure over 32 cores, s | 238 | 199 | 203 |
| `live` sessions: half, 90%, last, s | 331, 331, 331 | 294, 294, 294 | 289, 289, 289 |
| Verdicts: half, 90%, last, s | 335, 337, 337 | 297, 299, 300 | 294, 295, 296 |
| Cores: computing or polling, sending, disk, waiting, % | 84, 8.9, 0.1, 6.7 | 84, 8.7, 0.1, 7.6 | 83, 9.2, 0.1, 7.3 |
| Rounds; the last seal over their count, us | 504,707; 658 | 639,327; 461 | 616,007; 471 |
| The probe's round before; after, us | 583; 472 | 422; 396 | 405; 431 |
| **Rounds per commit of the busiest session**; of the probe's | **1.21**; 1.01 to 1.02 | **1.41**; 1.02 to 1.08 | **1.27**; 1.01 to 1.06 |
| Log write: median, mean, p99, us | 252, 321, 1,486 | 213, 253, 979 | 206, 245, 964 |
| The busiest `live` session: commits; us for each; us for the gateway | 414,027; 698; 21 | 452,027; 497; 12 | 483,737; 498; 21 |
| It waits for the feed or the window, s | 20 | 51 | 24 |
| The busiest `sim` session: commits; us for each | 416,482; 757 | 446,435; 624 | 486,802; 565 |
| CPU seconds: workers of `live`, `sim` and replays | 2,118, 1,403, 1,223 | 1,798, 1,122, 1,062 | 1,842, 1,171, 1,090 |
| Gateways and engines; replicas; hosts; sequencer | 1,246; 701; 702; 214 | 1,030; 519; 652; 192 | 1,066; 515; 615; 188 |

The window keeps the sessions together, so they have no long tail. On the quiet host a round takes only 13% longer than the probe's, and **the larger gap is the number of rounds**.
The busiest `sim` session pays for 1.2 to 1.35 of them per commit. That was not traced at full size. In short runs, the late critical records had mostly [waited for a core](../decisions/critical-sessions.md).
At 250 s, today's work would fill four fifths of the machine, which leaves the reserved cores less spare time than they have now.

| Peak memory of one process, the greatest of the three nights | MiB |
|---|---|
| Hosts of `live`, `sim` and `replay` | 1,357; 2,089; 2,667 |
| Their workers, with the shared memory that they touch | 793; 1,781; 760 |
| Launcher; gateway; sequencer; replica; engine; coordinator | 1,533; 1,437; 905; 549; 138; 14 |

## Earlier commits

`bench/night.py --scale 1 --compress-tape` with its three kills and no predictors, on 32-core AMD EPYC VMs, once each. Every verdict was correct. The VMs differ, so the columns do **not** show a gain.
[night-profiles](night-profiles.md) has the release's night, and [early-turns](../decisions/early-turns.md) the parts of a round.

| | e8846b8c, seed 8301 | 5da1041f, seed 8302 |
|---|---|---|
| Command to last verdict; last seal, s | 439; 430 | **288**; 283 |
| Limit: CPU seconds without pollers, over 32 cores | 260 s for 8,320 | 201 s for 6,440 |
| Pollers and the rest; stolen, CPU seconds | 3,880; 229 | 2,040; 4 |
| Half, 90% and the last session or verdict, s | Not recorded | Sessions 282 for all, because the window keeps them together. Verdicts 286, 287 and 287 |
| Cores: computing, sending, disk, waiting | Not recorded | 85, 9.5, 0.1 and 5.8% |
| The busiest `live` session: commits; commit and gateway, us | 494,101; 786 and 45 | 491,864; 480 and 53 |
| CPU seconds: workers of `live`, `sim` and replays | 2,350, 1,586, 1,292 | 1,769, 1,141, 1,063 |
| Gateways and engines; replicas; hosts; sequencer | 1,346; 757; 761; 230 | 1,047; 605; 605; 210 |
| Hash of all exports | `2d130e88b0b88ff9` | `5f23fde6787a16de` |
| `verify` | Not finished after 60 s | 72 s |

**What stands in the way.** The busiest session's commits take 236 s, and its gateway 26 s. Replays, whose code changed little, took 18% less CPU time on the second VM, so much of the difference is the machine.
That VM ran a tenth of a night in 43.8, 43.2 and 37.9 s, alternating with 75.2, 64.4 and 57.3 s for 5b9f063, and grew quieter meanwhile.

On a third VM, e0d9fd90 alternated with the probe, which took 263, 234 and 258 s. Its only change of the product is the core policy's 41bd1a9f, which has no timing of its own. Replays took 13 to 18% more CPU time than on the second VM.

| Seed | 8303 | 8304 | 8305 |
|---|---|---|---|
| Last verdict; last seal, s | **364**; 358 | **339**; 333 | **333**; 327 |
| Limit, for its CPU seconds | 257 s for 8,210 | 242 s for 7,730 | 234 s for 7,500 |
| The busiest `sim` session: commits; us for each | 449,719; 756 | 438,229; 725 | 465,095; 669 |
| The probe's round, us | 515 | 456 | 497 |
| Cores: computing, sending, waiting | 85, 9, 6% | 85, 9, 6% | 85, 9, 6% |

So a commit takes about 1.5 of the probe's rounds, and the CPU time alone nearly equals the target.

On the first VM, exporting the inputs of `busiest` took 8 s, the raw feed 8 s, `diff` of all strategies 8 s, and `replay` of `busiest` 2 s. The profile of `verify` is flat: no function has 8%.
