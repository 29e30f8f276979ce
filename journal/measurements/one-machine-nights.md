# Full nights on one machine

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
