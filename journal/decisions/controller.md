# An elected controller

## Problem

The launcher had the only copy of the placement, and every machine stopped its nodes 2.25 s after it fell silent. One lost machine, or a closed terminal, ended the night.

## Where the configuration lives

| Option | Consequence |
|---|---|
| A journal stream, whose writer is the controller | One replication protocol. But a restarted replica votes only after it has heard from **both** peers, and it is the controller that replaces a lost peer. One lost machine and one restart would leave nobody to repair the group. Its replicas also need ports and a placement before there is a controller |
| Paxos on one register, on the agents' disks | Each failover waits for flushes on disks that the journal saturates, or that have stalled, which is one of the faults to handle |
| **The same in memory** | No disk in a failover. A restarted voter must abstain until it is readmitted. What must outlive a power loss is small: the launch number and the replicas' machines, which stay in files |

The first two were rejected by these arguments, not built. The election and the commit take about 250 lines. A configuration is sent whole, so there is no log to compact or to catch up on.

The launcher talks to every machine directly instead of through the controller. That doubles the heartbeats, but the controller handles no counters, and an election loses none. Each value
is a total or has an index, so attaching is the same as reconnecting.

## Measurements

Network namespaces on 4 cores of a machine that was also compiling. Single runs.

| Run | Result |
|---|---|
| 130 machines, 130 strategies, 20,000 messages | All nodes ready after 1.9 s, stopped after 2.8 s, last verdict after 4.5 s. The median agent used 0.04 CPU seconds, the busiest 0.15 |
| 12 machines, 21 s | 0.15 CPU seconds per agent |
| The controller's machine loses power | Another controller has excluded it after 1.9 s |
| 4,000 simulated schedules | No violation. 2,424 had two controllers at once, 2,902 split a host and 1,454 moved a replica. 2,412 converged, 319 ended with an error, and 1,269 had lost a majority of the voters |

A quarter of the simulation's faults are restarts, which is why so many schedules lose their voters. The launcher then starts a new launch.

## Wrong guesses

- **A controller that hears a majority can commit.** Three of five voters rebooted. They answered heartbeats but abstained, so the controller neither committed nor resigned, and the launcher
  waited for ever. The simulation had excused every schedule that lost its voters. It now requires that no controller remains, and a controller resigns after 3 s without a commit.
- **A machine that the controller cannot reach may as well be lost.** With one worker, a cut between it and the controller's machine ended a run whose nodes all worked. Moving the controller
  would have needed a map of all links. Unanswered requests now also go through two other voters. That made reordering possible, so reports got sequence numbers and the simulation reorders.
- **A machine that answers heartbeats works.** With a wrong MTU it answers them on each new connection, and never receives a configuration. It is readmitted only with the current version.
- **Random schedules find a voter that votes after a restart.** 5,000 did not, because it must meet a stale controller. A scenario of ten lines does.

## The launcher's machine

**The question for separate machines:** does a run finish when the machine with the launcher, the tape and the sequencer is destroyed, and does another machine then write the same report?

It does. The run was the news night at scale 0.005 with seed 4301, at b133901, on 22 one-core machines and two with 4 cores. The launcher's machine was also the controller's, and was destroyed at 79%,
as soon as the tape was journalled. The same command then started on a machine without the tape or the output directory. The last verdict came after about 50 s, against 47.6 s without the fault,
and both runs have the export hash `32658da24e0e0ead`.
