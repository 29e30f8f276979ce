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

## Not built

- The replicas of finished runs stay on a leaving machine.
- New roles, addresses or zones of a known machine need a resume.
- A machine that leaves while no launcher runs cannot be replaced by a new one, because only a launcher reads the file.
- The launcher and the agents are not simulated, only the controller with models of both.
