# Restoring copies at once, and recomputing what two lost disks held

## Problem

A replica waited 20 s before it left a silent machine, and the loss of two machines of one group ended the run, although the tape could give every byte again.
[A replica on each machine](stream-extents.md) makes that worse. A group loses two copies with a probability of 2.8% when a random tenth of the machines goes, so 44 groups do in 71% of
such faults, where 11 groups did in 27%. Three equal disks also filled together and stopped a run that had three empty spares.

## Restoring the third copy

| Case | Before | Now |
|---|---|---|
| A machine is silent | The replica moves after 20 s | After 1.5 to 3 s, with the machine's other nodes |
| A disk fills | It moves after five failed starts, and only if both peers still work | It moves at a tenth of the disk's size, or at 2 GiB, while all three serve |
| A machine returns or joins | It has no replica | It gets a surplus one when it gets a session |

All groups copy at once, each to the machine with the least load, so there is no queue to order by protection.

The early move has a price. If the first machine returns after 5 s and a second is lost for good during the copy, waiting would have kept two disks. A run that can recompute pays with
a restart of some sessions. One that cannot ends with status 3 and needs the second machine. The opposite case, two losses for good within 20 s, is what spot machines and racks do.

## Two or three lost disks

The surviving disk may lack the last commits, because the other two were a quorum.

| Option | Covers | Why not |
|---|---|---|
| The living writer confirms or completes the survivor | Wall-clock runs too, and restarts nothing | In a triple, each lost machine had writers of the group, so every double loss also kills writers. It cannot be the only mechanism |
| A new attempt of the strategy under new stream names | Everything, with no stale record anywhere | The busiest session would start from its first event, which doubles the night. Every reader would need the attempt numbers |
| A new launch, which restarts every node | Everything | Sessions that lost nothing would restart, and a nondeterministic one would lose its verdict |
| **Rebuild the group from what is left, and restart its users** | Virtual time | Built |

The rebuild needed no new replica protocol: new replicas recover from both peers as always, and only the refusal to recover beside another empty disk is lifted. The work was in everything that refers to a lost record:

| Reference | Hazard | Remedy |
|---|---|---|
| A checkpoint's record count | The stream grows past it again with other record boundaries, and a later restart resumes in the wrong record | The session replaces a checkpoint that is ahead of its stream, before it appends |
| A replay's `ReplayPosition` | The same, which would repeat or skip reports and give a wrong verdict | A replay resumes by the counts of its saved reports, stamps and timers, which are canonical. The entry is gone, and with it one entry per `live` record |
| An audit's checkpoint | Likewise | It is used only if the digest of the records that it covers still matches |
| The result of a check | It may describe the first attempt | None was needed: a verdict repeats a check whose digest differs from the journal's |
| A manifest whose chunk is lost | The sequencer would pad the gap with empty records | It resumes at the first slice that lacks a record, and checks the stored manifest first |
| The coordinator's window | It moves back to slices that the engines have dropped. With multicast, `live` sessions then halted; an independent check found that, because the first tests used unicast | Engines, gateways and `live` hosts restart too |
| The seal of the manifests | It stood for all feed streams | The sequencer and the coordinator check each |
| A host that has finished or ended | Its seal may be lost | It restarts too |
| An extent in a group that the session has left | No process remembers it | The configuration lists each group beside which a session has run |
| An old directory on a machine that returns | A replica that moved there could not replace its commits, and would never recover | The machine gets no replica of the group in that launch. After a rebuild, and in later launches, a replica that moves renames any directory that it finds |
| The old replicas, which may be alive behind a partition | They are a quorum for a process that still has their addresses | The version that restarts the users removes those addresses |

`recomputed_from_event` is the frontier of the surviving records, if the stream's last extent is in a rebuilt group. At first the controller named the sessions, but a new launch does not know where they have been, and named all. It is an upper bound on the damage: a session whose survivor was complete reports it too, because nothing proves that.

### Without a controller

**Wrong guess:** that the controller's rebuild was enough. Two of the first three runs that lost a random third of 24 machines also lost three of the five voters. The launcher then starts a new launch, which
needed the machine of every replica, and now every machine has one. A launch of such a run therefore abandons the missing disks if most replicas answer, checks the peers' files in parallel, and rebuilds the groups that need it.
The majority keeps a command that reaches few machines, or has the wrong cluster file, from starting the night again.

## Checks

- The session simulation cuts a finished stream and its replay's at random records, keeps their checkpoints, and recomputes with crashes and other record boundaries, in 100 seeds. It finds the planted bug `keep_stale_checkpoint`.
- The sequencer restores identical bytes after a random third of its streams are cut, 40 times.
- `test_lost_replicas.py` loses one, two and all three machines of a group, lets the old disks return, and compares the exports with a run on one machine.

## On 100 one-core machines

`night.py --scale 0.03 --seed 7533 --no-kills --hashes`, 300 strategies, 40 groups, unicast. A partition cuts off random workers at 20% of the tape. One run each, with the build of 13:43.

| Lost machines | Last verdict | Groups rebuilt | Every replica runs again after | Wrong verdicts | Hash of all exports |
|---|---|---|---|---|---|
| 0 | 63.6 s | 0 | | 0 | `ece9327e611ba786` |
| 10 | 76.1 s | 1 | 8 s, and 22 s in the rebuilt group | 0 | The same |
| 33 | 83.4 s | 7, one with feed streams | 6 s, and 28 s in the rebuilt groups | 0 | The same |

With 33 lost, 76 strategies report `recomputed_from_event`. In both runs the progress stays at about 20% during the 20 s before the rebuild, so that wait is most of the cost.
The groups were small (the run was a minute long), so the copy times say little about a full night.

An earlier run that lost 12 of 36 machines stalled: see [late-parent-reply](../bugs/cluster/late-parent-reply.md). These two runs have that fix.

## Later changes

[A lone survivor](lone-survivor.md) replaced the restart of living writers and the wait of 20 s. A checkpoint is now [matched by a digest](../bugs/journal/checkpoint-of-an-earlier-attempt.md).
