# A lost or altered feed event got a range instead of its index

**Found by** a model that compared the stated limits with the brief.

**Symptom.** The verdict `adapter` named up to 65,536 events.

**Cause.** A session saved only a chained digest, which shows that an input differs but not which.

**Fix.** A session also sums the hashes of its feed events, once plainly and once multiplied by their keys. If one event was lost, altered or overtaken, the error of
the second sum is its key times that of the first. Several such events match no key, except by a 64-bit collision, and get the range as before. The session's end has up to 64 evenly spaced pairs of
sums, and checkpoints carry them. A new entry at each mark would also cover unfinished sessions, but existing readers of the stream could not skip it.

**Not fixed.** Several defects between two pairs still get a range. No short summary can locate the first of many: a reader could compare it with
feeds that it alters from each position on, and so recover the delivered events one by one. The summary therefore needs at least a bit for each event, which is the cost that
[digests](feed-by-reference.md) avoid. `test_first_of_many_altered_feed_events_is_named` is expected to fail.

**Cost.** One multiplication and two additions for each delivered event, which was not timed, and up to 2 KiB in a session's end and in each checkpoint.

**Tests.** `Corpus.NamesOneMisdeliveredFeedEvent`, the corpus's dropped and reordered events, and `NamesARangeForSeveralAlteredFeedEvents`.
