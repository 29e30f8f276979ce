# Machines that join and leave a running run

## The problem

The machines and the five voters were fixed for a launch. A replaced spot machine could never help, SIGTERM looked like a crash, and the third lost voter restarted every node.
Each commit also sent the whole configuration to every machine, which a [handover](session-moves.md) would do five times.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Who admits a machine? | The machine asks; the launcher's file | The file. A machine does not know which runs want it, and the file is already what readers use to find replicas |
| Identity | Reuse indices; append | Append. Every table is indexed by machine, and a late message of a removed machine must not count for another |
| Replacing a voter | One version; one voter at a time; joint consensus | Joint consensus. Swapping one of five in one version leaves two disjoint majorities; the planted bug `ignore_former_voters` is that design, and the simulation finds two configurations with one version within 100 seeds |
| Sending a commit | A structured difference; zstd with the previous encoding as its prefix | zstd. It is one library call, and needs no change when the configuration gets a field. On 1,000 simulated machines, all commits for a lost machine cost each other one under a twentieth of one whole configuration |
| When may a machine exit? | After a fixed time; when the controller says so | The controller says so, also when nothing has a destination, so that stopping the only journal machine stays quick |

The coordinator used to work out who holds the window from the sessions that hosts claimed. A follower claims sessions that it may never get, so the configuration now says which nodes hold it.

## Rolling replacement

Each departure spread its hosts over up to eight machines, by load and with a factor for catching up. So a new, empty machine got a third of them, and the rest went to old machines, which left next. Hosts multiplied, each with its own books, and each of
their successors read the feed from its start, although few could finish within 20 s.

| Change | Reason |
|---|---|
| A machine with under half the mean load takes all nodes of a leaving one | Nothing splits, and a session moves once. The choice is in the configuration, so handovers, forced moves and replicas agree, also after an election |
| No successor starts if the measured cost of the day so far is twice the deadline | It would be ended anyway. Most of a full night is like that, so a departure then takes a fraction of a second |
| A machine that gets a host by force also gets a publisher | Its hosts had read the journal directly |

These were [measured](../measurements/machine-losses.md#replacing-every-worker) only together. Ending an added publisher instead of moving it was rejected: after an earlier move, hosts of another machine may still use it.

## The replicas of ended runs

A finished run has no controller, and its readers take the placement from an output directory that the leaving machine cannot reach.

| Option | Consequence |
|---|---|
| Start a launch of only the replicas, and move one as a running run does | It needs the run's plan, voters and both peers, for each of dozens of runs in 25 s. It also changes files that readers may have open |
| The target pulls the files | A new request of `lomond node`, and a target that must know the source's address |
| **The source pushes 16 MiB parts as tasks** | No new request. The target's event loop never waits for a flush, because a task is a process |

The copy has the name of the original's machine and its launch, which survive further handovers. A reader asks all machines what they have, and takes a copy only where the original does not answer and both match its placement.
So a copy from before a resume or a later batch is never used. A machine takes one replica of a group, and none once it has got SIGTERM itself.

A resumption in virtual time takes a copy for its original under the same rule. The replica counts as moved, so its peers' machines store the placement, but it keeps the directory.

A planned departure showed as one restart for each engine, replica and `replay` host that moved, because a machine took each assignment but the first for one. The controller now says which are planned.

## Not built

- Only a run in virtual time resumes from the copies. Another output directory could have continued any other on the originals, and its commits would be lost.
- Files that strategies wrote stay on the leaving machine.
- A machine that only restarts, as for an upgrade, hands over too. The second copy stays until the run is deleted.
- The copies share the 25 s and the network with the handover of running runs. Their speed was not measured at a full night's size.
- New roles, addresses or zones of a known machine need a resume.
- A machine that leaves while no launcher runs cannot be replaced by a new one, because only a launcher reads the file.
