# Simulating the launcher and the agents

## Problem

Only the controller was simulated. Attaching, joining, reconnecting and stopping had namespace tests alone, which take seconds for one schedule and cannot have 1,000 machines.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where is the boundary? | System calls; interfaces | Interfaces: `AgentTransport`, `RunStorage`, `NodeRunner` and `MachineMonitor`. Faked system calls would also run the handshake and the file formats, which have their own tests, at many times the cost |
| How does code reach them? | A parameter; one global `Platform` | The global, as in FoundationDB. Queries of the machines are made from many commands |
| Time | An interface for timers; the real `EventLoop` on a replaced clock | The latter. Each agent has its own loop, so a pause is one that is not run. The order of timers is the product's, which is how the unmerged heartbeats showed |
| The launcher blocks | Rewrite it as a state machine; fibers; let its waits run the world | The last. `find_or_prepare_layout` and `run_cluster` run unchanged, and a kill is an exception. It allows one launcher at a time |

Nodes are stand-ins with quorums, fences and recovery from both peers. They find each other only through the node table that their agent writes.

## What it found

| Finding | Fix |
|---|---|
| The launcher crashed when a machine named an added machine as the controller before a voter had sent that configuration | It ignores unknown machines in the status |
| Only voters send configurations. If all of them had been added while the launcher was cut off, it never saw the run end | It fetches the configuration from a machine that names an unknown controller. The first fix asked only when such a message arrived, and the scenario later caught it missing the last one |
| The launcher's heartbeats did not share packets | See [relays](control-relays.md) |
| A run that was interrupted between the commit of a rebuild and its first directories resumed without the rebuild: 1 of 6,000 seeds | The first configuration treats two unrecovered replicas of a group as a rebuild |

Each schedule also draws the heartbeat interval, from 200 to 650 ms, and the tick, from 25 to 200 ms. A schedule with 6 to 12 machines takes about 40 ms. 1,000 machines that lose a tenth, the controller and the launcher take 5 to 11 s on a loaded machine, and 0.6 GB.

Three kinds of report were the checker's own errors: a launch without some disks may recompute what the other side of a partition has committed, also if only the next launch notices; and a command that asks for `--abandon-disk` is no failure.

## Planted bugs

| Bug | Caught by |
|---|---|
| `reuse_assignment_after_restart`, `repeat_annotations`, `finish_before_last_seal` | Random schedules, within 10 seeds |
| `exit_before_handover`, `ignore_unknown_controller` | A scenario each |
| An agent passes another launch's messages to its peer | **Not caught** in 300 seeds, and removed |
| No direct connection after a relay's loss | **Not caught** by counting exclusions, because heartbeats also travel through voters, and removed. The scenario checks that the relay is replaced |

## Not built

- Two launchers at once, several runs on one machine, wiped disks, readers and tasks.
- The supervisor's restarts, and the launcher's output directory, which is real.
- Messages cost no CPU time or bandwidth.
