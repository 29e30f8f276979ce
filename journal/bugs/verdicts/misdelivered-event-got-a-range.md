# A lost or altered feed event got a range instead of its index

**Found by** a model that compared the stated limits with the brief.

**Symptom.** The verdict `adapter` named up to 65,536 events.

**Cause.** A session saved only a chained digest, which shows that an input differs but not which.

**Fix.** A session also sums the hashes of its feed events, once plainly and once multiplied by their keys. If one event was lost, altered or overtaken, the error of
the second sum is its key times that of the first. Several such events match no key, except by a 64-bit collision, and get the range as before. The session's end has up to 64 evenly spaced pairs of
sums, and checkpoints carry them. A new entry at each mark would also cover unfinished sessions, but existing readers of the stream could not skip it.

**Lost runs.** A lost packet removes consecutive events, of the whole feed or of one partition. The errors of both sums are then differences of the journal's prefix sums, so
the reader finds the run's first event in one pass. That needs no further saved data, and also works on stored runs.

**Not fixed.** Several altered events, or several separate losses, between two pairs still get a range. No short summary can locate the first of many: a reader could compare it with
feeds that it alters from each position on, and so recover the delivered events one by one. `test_first_of_many_altered_feed_events_is_named` is expected to fail.
These remedies were rejected by arithmetic, and not built:

| Remedy | Reason |
|---|---|
| One bit of the chained digest for each event | It names a later event in half of all cases, so the verdict would be wrong or still a range |
| 32 bits for each event | A night's 12 G events need 144 GB per path on three replicas, which is the cost that [digests](../../decisions/feed-by-reference.md) avoid |
| A buffer of recent hashes, saved only after a mismatch | The session cannot see the mismatch. That needs a second, independent construction of the books in each `live` host |

**Cost.** One multiplication and two additions for each delivered event, which was not timed, and up to 2 KiB in a session's end and in each checkpoint.

**Tests.** `Corpus.NamesOneMisdeliveredFeedEvent`, `Corpus.NamesTheFirstOfSeveralLostFeedEvents`, the corpus's dropped and reordered events, and `NamesARangeForSeveralAlteredFeedEvents`.
