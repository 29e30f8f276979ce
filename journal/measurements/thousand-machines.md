# 1,000 machines as processes

**The question:** which parts of the start and the end of a run are serial at 1,000 machines, and do connections and control traffic per machine stay constant with [relays](../decisions/control-relays.md)?

`bench/control_scaling.py --machines N --scale 0.0002 --seed 1 --no-kills --strategies 30`, with each agent pinned to one core and its files in memory. Other work loaded the 32 cores in every run, with a load average
of 30 to 370, so **the times are upper bounds and no comparison**. No quiet machine was available. Each row is one run, and every verdict was correct. Connections are the peaks of those to agents' ports, including readers and verdict tasks.

| Build | Machines | Last node ready, s | Last verdict, s | Connections: median agent | Busiest agent | Launcher |
|---|---|---|---|---|---|---|
| 704fc3c | 1,000 | 33.4; 21.7 | 41.9; 30.4 | 6; 7 | 1,163; 1,997 | 1,424; 1,410 |
| 2a54d005 | 100 | 1.2 | 2.9 | 3 | 69 | 103 |
| 2a54d005 | 300 | 2.3 | 4.2 | 5 | 158 | 624 |
| 2a54d005 | 1,000 | 5.7 | 18.6, with 12 false exclusions | 4 | 807 | 919 |
| eb1f5c26 | 1,000 | 6.0 | 10.4 | 2 | 263 | 236 |

Five more runs at 1,000 machines, on builds between those, were ready after 5.2, 7.5, 9.1, 23.5 and 23.8 s. In the last two the load average passed 250. When cores are starved, replies are late,
and connections fall back to direct ones, so the peaks above exceed the 68 of the simulation.

## With 300 strategies

The same script at 75d61f0a on 32 quiet cores, with the night's full mix and seed 8411. Each row is one run, and every verdict was correct. The rows with 1,000 machines need `failure_timeout = "60s"`:
**with the default, that run collapsed**, because 31 machines share each core and miss their heartbeats.

| Machines | Scale | Last node ready, s | Last verdict, s | Median agent: connections; packets/s | Busiest agent | Launcher: connections; MB/s | Node connections of a machine: median; most |
|---|---|---|---|---|---|---|---|
| 100 | 0.002 | 2.2 | 22.0 | 8; 21 | 105; 478 | 257; 2.5 | 160; 335 |
| 300 | 0.002 | 9.2 | 38.3 | 6; 12 | 203; 346 | 761; 6.3 | 132; 382 |
| 1,000 | 0.002 | 8.1 | 40.1 | 8; 9 | 916; 314 | 2,030; 17 | 114; 341 |
| 1,000 | 0.005 | 9.2 | 49.3 | | | | |

The median machine's connections and traffic do not grow, although the longer timeout may contribute to the last row's rates. **Those of the launcher and the busiest agent's connections do.** The launcher sent the strategies with each request for a file server,
and opened two sets of them. Commit 669325de removes both, which cut its traffic from 1,945 to 687 kB/s at 24 machines; the next section has the result.

## With default settings

The same night at scale 0.002 with [timeouts that follow an overload](../decisions/overload-timeouts.md), and with readers that use relays. Each row is one run without predictors, and every finished run's verdicts were correct.
Only the last row started on an idle machine, and all but the first ran at niceness 5. The launcher's peak includes one connection for each running verdict task, which is at most 256.

| Build | Machines | Ready: half, 90%, last, s | Last verdict, s | False exclusions | Median agent: connections; packets/s | Busiest agent | Launcher: connections; packets/s; MB/s |
|---|---|---|---|---|---|---|---|
| c61c2e72 | 1,000 | | Stopped after 190 s at 16% | 93 | | | |
| 7cba4817 | 1,000 | 5.0, 8.5, 10.2 | 40.8 | 36, in the first 3 s | 4; 11 | 261; 361 | 94; 475; 3.3 |
| 46684ef7 | 100 | 2.0, 3.6, 5.2 | 32.4 | 0 | 5; 19 | 101; 412 | 192; 177; 0.5 |
| 46684ef7 | 300 | 2.2, 3.0, 3.9 | 19.4 | 0 | 4; 17 | 175; 585 | 260; 240; 1.4 |
| 46684ef7 | 1,000 | 4.6, 5.3, 7.6 | 37.0 | 0 | 4; 9 | 370; 352 | 96; 357; 2.9 |

Between the two runs that finished on 1,000 machines, the event delay became a moving average, so that the factor rises before the first timeout. The launcher's connections to agents no longer follow the machines: they were 2,030.

| What still misses | Why |
|---|---|
| The last node is ready after 7.6 s, not 5 | 31 machines share a core, so each has 160 ms of CPU time in 5 s, for its agent and about 10 processes. The profile of 250 machines on 8 cores is flat. On [499 separate machines](night-profiles.md), 90% were ready after 2.9 s and the last after 5.3 |
| The busiest agent's peak grows from 101 to 370 connections | Probably the relays' fallbacks before the factor has risen; the samples have no times. Without an overload it has 68 in the simulation |
| The bytes of the launcher and the controller grow with the machines | Every machine's report reaches them unmerged |
| The launcher had 1,014 TCP connections on 499 separate machines at c61c2e72 | The script counts only those to agents. The portfolio's follower and the verdicts also read from the replicas of each strategy, which grows until each has its own group |

On those 499 machines, agents used 3.8% of all cores during the first minute's handovers, mostly for each new version of the configuration. Commit 2f6999ed removes an encoding, a copy and the unchanged addresses from that,
which had over a third of their samples. Its gain was not measured.

## What is serial

CPU time in the [simulation](../decisions/control-plane-simulation.md) with 1,000 machines, 300 strategies and 3,172 nodes. It omits system calls.

| Part | CPU time |
|---|---|
| The launcher until all nodes are ready: two queries, two plans, the join and the first configuration | 0.25 s |
| The controller until then; afterwards | 0.05 s; 25 to 45 ms a second |
| The launcher while the nodes stop | 22 s, now 0.02 s |

The last was cubic: each poll asked for each machine whether one of its replicas had stalled, and counted the replicas in the loop's condition. A poll took about a second, of which a real launcher has at least one.

## One late machine

In the simulation with 100 machines and 20 strategies, one machine pauses for 30 s at each step of the start. Cells are seconds until all nodes are ready.

| It pauses | Limit of the wait before | Now |
|---|---|---|
| Before the core counts | 2 s, and 1.5 s more because it had no load and so became a relay | 0.9; 1.5 if it is the relay of that query |
| Before the query or the join | 3 s; 10 s | 0.9 |
| After it has joined | Only its own nodes wait, until the controller moves them | 3.4 |

A new run now waits 0.5 s, plus twice the time that the others needed, for one machine in fifty. A resumed run waits as before, because a late machine may have its journal.
**Wrong guess:** that shortening the timeouts was enough. The first case still took 3.2 s, because of the relay.

## What else delayed the start

| Cause | Change |
|---|---|
| Each agent hashed its program during its first request, after copying it into a growing string. That was about 40% of all samples of a run | It hashes a mapping, before it listens |
| Readiness and seals waited for the progress interval, 2 s at 1,000 machines | They are sent at once |
| Every agent read the kernel's TCP table after any timeout: 25% of the samples. Agents in one namespace see all connections and timeouts, so this is mostly an effect of the setup | Agents without nodes do not read it, and the script's namespace has a small table |

The gain of each change alone was not measured.
