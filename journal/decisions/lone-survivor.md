# Continuing from the last disk of a group

## Problem

After [the loss of two disks](lost-replicas.md), the third may lack the last commits. The controller waited 20 s, which was most of the cost of losing a tenth of the machines, and then restarted every node that
might have written to the group. On the wall clock and with outside clients it ended the run, although most writers were alive and knew exactly what they had committed.

## Who knows that a stream is complete, and where is that stored?

A living writer needs no protocol to continue: to it, the new replicas look like restarted ones, and the survivor has had its last batch for seconds. The difficulty is the *next* writer, perhaps in a later launch.
It must know whether its predecessor had confirmed the survivor.

| Option | Why not |
|---|---|
| Every new writer in a rebuilt group assumes a loss, as before | A served venue could never resume, and any later crash would halt a wall-clock session |
| Writers report to the controller, which lists the unconfirmed sessions | A path from each relay to the configuration and the placement file, and the controller does not know the extents |
| The writer seals its extent with a link to a new one | Only relays move streams, and an idle session would stay unconfirmed |
| A field in the stream's state | A new frame format, and a stream that the survivor has never seen has no state |
| **Two marker extents, whose fences are the numbers of the last rebuild and of the last confirmed one** | Built. Fences already only rise, and are flushed, gossiped and recovered, so no format changed |

A writer confirms once a *quorum* has its commits. With one replica, the other two could form a quorum without them.

## What the checks found

`tests/model/group_rebuild.pml` came first, and has five planted bugs. It treats a log as a length, and so missed both of these, which the simulation of the real replicas found within 20 seeds:

| Hole | Remedy |
|---|---|
| The survivor has an uncommitted end that a later writer had replaced on the two lost disks. The copies give it a second vote, so it commits. The living writer then truncates a commit | The lost disks held that writer's fences, so a replica ignores an adoption from before the rebuild, and the writer stops |
| The writer's late appends tell the survivor that records are committed, after the new replicas have copied it. A successor takes over on those two, and replaces them | A replica takes commit lengths only from a writer that has had a quorum since the rebuild. Until then, votes decide |

The first also applies to a replaced link, which the copies can revive. An empty extent after an unconfirmed link therefore counts as unconfirmed.
15,000 seeds then passed, with 19,091 confirmations, 12,002 writers that stopped and 16,763 takeovers that really had lost commits.

Two assumptions are outside both checks. A replaced writer never gets the new replicas' addresses, because its machine ends it first; the model fails without that. And the survivor gets no further transfer from an abandoned replica once a
new one has subscribed. Its machine drops those addresses before the new replicas start, but the connections close on a timer.

## The rest of the run

| Who | Hazard without a restart | Rule |
|---|---|---|
| A host with a finished session, or a link in the group | That seal has no writer to confirm it | The host restarts when it reports that it is done, and so opens each stream again. The same holds for the sequencer |
| A replay or check | It may have read lost commits | It restarts at once, as before. It no longer reads a relay's memory, which may have such commits too |
| The coordinator, with multicast | A successor's window may move back | It keeps running. A successor that finds its stream unconfirmed fails, and any new assignment restarts the engines and `live` hosts |
| A staged record | The stream may reach its index again | A session that may have lost records clears it |
| The portfolio | It stopped following, which delayed a full night by 33 s | It starts again at once |

## When to rebuild

Beside a survivor, a wrong suspicion now costs what the exclusion of the two machines costs anyway, plus some replays. So in virtual time there is no wait. Without a survivor, sessions start from their first event, and on the wall clock
the sessions of lost writers halt for good. Both still wait two `failure_timeout`s.

## On separate machines

**The questions:** what do the loss of one machine, a tenth, a zone and a third cost now, how long do sessions elsewhere stall, how long until three copies exist, and does a run survive the replacement of every worker?

## Not built

- A follower that checks the survivor against what it has read. It would spare the replays of living writers their restart.
- Verdicts still wait for the last session after any rebuild.
- In a rebuilt group, the sessions of a later batch report `recomputed_from_event = 0`, because nothing proves that their streams were empty.
- A wall-clock run or a served venue does not rebuild a group when it resumes, or when one machine is lost and a peer only restarts.
