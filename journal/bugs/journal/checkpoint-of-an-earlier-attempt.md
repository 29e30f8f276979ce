# A session could restore a checkpoint of an earlier attempt

A checkpoint named its place in the stream by a record count. After a [rebuild](../../decisions/lost-replicas.md), the session replaced a checkpoint that was ahead of its stream, and wrote the lost records
again with other boundaries. If a second rebuild lost that replacement, the first attempt's checkpoint was the last one, and the stream was long enough. The session then resumed in the wrong record.
The parts of a large state had the same hole, because they were named by their indices.

The last record that a checkpoint covers now has an entry with the checkpoint's hash, and a large state has a digest of its parts. A digest of all earlier records would have needed no new entry,
but a read of the whole stream at each restart. It would also have accepted equal records that no reset of the compact context follows.

The session simulation now takes the checkpoint stream back to the first attempt after a recomputation, and finds the planted bug `match_checkpoint_by_count`. Fixed in 0120a8d.
