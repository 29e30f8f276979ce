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
| The portfolio | It stopped following, which delayed a full night by 33 s | It [reads the affected sessions again](#the-portfolio-after-a-rebuild) |

## When to rebuild

Beside a survivor, a wrong suspicion now costs what the exclusion of the two machines costs anyway, plus some replays. So in virtual time there is no wait. Without a survivor, sessions start from their first event, and on the wall clock
the sessions of lost writers halt for good. Both still wait two `failure_timeout`s.

## Verdicts after a rebuild

A seal did not tell whether it preceded a rebuild, so the launcher started no verdict until all sessions had ended.

| Option | Consequence |
|---|---|
| The launcher works out the affected sessions from the visited groups | A rebuild moves replicas to other machines, whose sessions then count as visitors, although their hosts never restart |
| Trust only the seals of current hosts that owe no restart | It ignores the seals of ended hosts, and of unaffected sessions that share a host with an affected one |
| Keep the verdicts of unaffected strategies | Each of them reads the feed, which may be in the group |
| **The controller records the version of the rebuild for each session that it treats as affected, and each seal carries its host's assignment** | Built. It is the evidence on which the end of the run already relies |

Every rebuild now discards the results, not only the first. Verdicts pause while two replicas of a group are unrecovered, or the feed's seals are unproven. A strategy whose last session ended on a machine that has left is evaluated
on another host's machine; before, its task waited for `failure_timeout`, and was repeated after the run.

The simulation of the control plane now checks that no stream of an announced strategy changes without a revocation, and catches the planted bug `trust_seals_from_before_rebuild`. In `test_recomputed_verdicts.py`, the
recomputed strategy gets its final verdicts while the other is still held. The gain on separate machines is not measured.

A launcher that [missed a whole rebuild](unseen-rebuilds.md) discards its verdicts too.

At first, only a host with a later assignment could prove a seal, so a finished session waited for the last session of its host. A seal that carried its writer's confirmation was proposed, but a finished session has no writer.
Instead the host looks for each seal again, through new connections, once its machine has dropped the abandoned replicas' addresses. Its report carries that rebuild's version.

The launcher chose a verdict's machine once, so the 23 verdicts that were running on leaving machines were repeated after the run. A task now follows the configuration, and moves as soon as its machine leaves or is lost.

## The portfolio after a rebuild

Its analysis started again at every rebuild, which late in a full night would have delayed the command by an estimated three minutes.

| Option | Consequence |
|---|---|
| Subtract the affected sessions' contribution | There is none of their own: shared liquidity and self-crosses depend on all sessions of an instrument |
| Compare each extent's digest at the last record that was read | One read per extent, but a recomputed stream divides the same entries into other records, so every group without a survivor would fail it |
| Return to a checkpoint of the analysis | It needs copies of all books and ledgers, and a group without a survivor may change the first event |
| **Read each affected session again, and compare a hash of the events that the analysis has taken** | Built. It needs no books. Only a nondeterministic strategy that was really recomputed starts the analysis again |

The analysis now ends with the run, because a rebuild can follow the last `live` seal. The feed's readers continue, as those of the hosts do.

## On separate machines

**The questions:** what do the loss of one machine, a tenth, a zone and a third cost now, how long do sessions elsewhere stall, how long until three copies exist, and does a run survive the replacement of every worker?

100 one-core machines in four zones and a launcher with 8 cores ran `night.py --scale 0.03 --seed 7611 --no-kills --hashes`, with 8074df6 and the change of 4c83155. A partition cut the machines off shortly after 15% of the tape.
One run each. Every verdict was correct, and each hash of all exports was `2931151e0bf98eca`. A stall is a `live` session's longest, sampled every 250 ms or less often.

| Lost machines | Last seal, s | Last verdict, s | Three copies after, s | Groups rebuilt | Strategies recomputed | Stall of the sessions that did not restart: median, p90, maximum, s | Of the others: median, s |
|---|---|---|---|---|---|---|---|
| None | 51.2 | 52.1 | | 0 | 0 | 0.8, 1.4, 3.1 | |
| A random 10 | 52.8 | 62.2 | 4.1 | 2, one with feed streams | 12 | 1.0, 2.1, 2.9 | 4.5 |
| One zone: 25 | 57.8 | 59.1 | 5.1 | 0 | 0 | 0.8, 1.4, 4.3 | 7.7 |
| A random 33 | 64.1 | 78.1 | 21.2 | 10, of which some had no survivor | 96 | 2.1, 2.3, 30.5 | 10.2 |

The [earlier runs](lost-replicas.md#on-100-one-core-machines) needed 22 and 28 s for three copies. A tenth now delays the last seal by 1.6 s, but the last verdict by 10 s: after any rebuild, all verdicts waited for the last session. [That has changed since](#verdicts-after-a-rebuild).
The run without a fault excluded three machines as slow, and its stalls already exceed 1 s. So these machines cannot show whether one lost or slow machine costs the others less than that.

**The replacement failed to finish in the time that it had.** With the same night on 30 workers, one was added and one got SIGTERM every 2.5 s. Every departure took the full 20 s, so eight overlapped, and their sessions moved by force.
The slowest session stood at 12% from 20 s to 140 s, and the run was at 33% and advancing when it was ended after 150 s. The three machines with the feed's only group were saturated, at 6 to 13 runnable processes, while the others waited half of the time.
The likely cause is that every follower and moved replay reads the feed from its start, from that one group, and that hosts split until they had names above `host-1200`. [It finishes now](../measurements/machine-losses.md#replacing-every-worker).

## In network namespaces

`bench/machine_loss.py --workers 12 --scale 0.01 --strategies 36 --engines 6 --seed 7601 --hashes` on 10 to 12 cores of a loaded machine, one run each. All hashes were equal.

| Fault | Three copies after, s | Stall of the `live` sessions that did not restart: median, maximum, s |
|---|---|---|
| None | | 0.42, 0.77 |
| One machine | 2.6 | 0.53, 0.96; for `sim`, 0.60, 1.11 |
| One zone | 3.4 | 0.51, 0.75 |
| 3, 4 and 5 machines, with the night's kills, and one rebuild each | 2.7, 3.2, 2.6 | 0.33, 1.26; 0.49, 0.90; 0.34, 1.78 |

Six runs that lost 3 of 7 workers all finished, one through a new launch. At `--scale 0.04`, all 8 workers were replaced, each after the previous one had exited, in 0.4 to 11.7 s each. That gave no restart, and the hash of a run without faults.

## Not built

- A follower that checks the survivor against what it has read. It would spare the replays of living writers their restart.
- A session that has lost its seal, and whose host outlives the rebuild, is sealed again only after the last session of that host.
- A wall-clock run or a served venue does not rebuild a group when it resumes, or when one machine is lost and a peer only restarts.

An earlier note here said that the sessions of a later batch report `recomputed_from_event = 0` in a rebuilt group. That cannot happen: only local runs have batches, they rebuild no group, and a run cannot resume as the other kind.
