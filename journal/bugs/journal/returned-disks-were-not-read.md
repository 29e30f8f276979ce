# A halted session's export lacked messages that returned disks had

**Symptom.** `lomond serve` ran on ten separate machines, split five against five for longer than two `failure_timeout`s. No disk was lost. The side with a gateway and two replicas confirmed orders for another 6 s.
The other side [rebuilt the group](../../decisions/lone-survivor.md) from the third replica, and halted the session. Its export had status 0, cancelled the open orders, and lacked 1,359 messages that the client had received, fills among them.
The two disks had returned 2 s after the rebuild, with all of them.

**Cause.** Every reader used the latest placement, so nothing read an abandoned disk, and `collect --delete-replicas` would have deleted it.

| Option | Consequence |
|---|---|
| Do not rebuild while a writer is lost too | The run stops for all sessions, and for good if the disks never return |
| Suspend the session, and let a later writer continue from the abandoned disks | The best result, but two groups would then hold one stream, which the protocol and its model do not cover |
| Give every reader the longer copy | A verdict would change with the machines that answer, and the stream has no seal, which `collect` and `verify` require |
| **`export` reads the abandoned disks, and `collect` deletes none** | Built. The verdict stays `incomplete`, which is true of both copies |

**Fix.** The export of such a session always has status 3. It asks the machines for replicas that the placement does not name, and reads each pair of one group. It writes a copy that is no prefix of the halted stream.
That is safe, because nothing but the halt follows the survivor's records of a session that cannot be recomputed.

**Tests.** `test_export_of_a_halted_session_has_the_messages_on_disks_that_return` compares the export with what clients received, and failed before. `test_commits_that_only_the_lost_disks_have_are_exported_and_kept` covers the wall clock and `collect`.
The first version compared a copy only with the longest so far, so a second group's abandoned disks, which give the halted stream, displaced it. A review found that, and the first test now also has two groups.

**Not built.** The summary, `diff` and bundles end at the halt. One returned disk is not read, although its commit marks would prove a part. The session does not continue.
