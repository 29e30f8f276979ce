# Review of the changes from ab618fd to ff1ff29

A model that had not written them read the changes to the books, the chunk codec, the slice cutter, export, verify and the ring
writer.

## Defects

Each test failed before its fix.

| Defect | Effect | Test |
|---|---|---|
| The ring checked its limit of 65,536 retained slices only when it allocated a 64 KiB block | About 30 more slices could overwrite the descriptors of the oldest before the host failed. It needs tiny slices and a huge window | `RingWriter.RefusesASliceThatWouldOverwrite...` |
| Verify builds the union of all sessions' instruments, but a backtest validates only what a strategy reads | An inconsistent message in the instrument of a halted strategy became a violation of every other session | `test_halt.py` |
| Verify starts a thread per session, and started the slice builder last | If a thread could not start, the command never ended | `test_verify.py` |

## Books, codec and cutter: no defect found

ab618fd and ff1ff29 ran four trading strategies, one a late joiner, on four random tapes of 100,000 messages, with slices of 50 to
60,000 messages. The raw feed, the normalized feed, the reports and the late joiner's raw inputs were equal. The tapes had:

- references that all hash to one bucket, that differ only above bit 44, that count down from 2^64, and replaces that keep theirs;
- thousands of price levels, which fill and drain; prices of 1, 2^31 and 2^32 - 1; quantities of 0 and 2^32 - 1;
- locates up to 65,535, including those that share a predictor in the codec; repeated and late listings;
- unknown message types of 11 to 65,535 bytes, and timestamps that go backwards.

Both real tapes also give the exports of ab618fd. None of this ran under a sanitizer; data races were looked for by reading only.

Wrong guesses: the listings that verify's threads read are never reallocated, because the catalog reserves one per locate. A pooled
source's record stays valid without the pool's lock, because the source owns its batch. The decoder's padding covers a damaged batch
exactly: three numbers of 8 bytes for each of 128 messages.

## Final states after a halt

P3 promises each order a final state, but a halted session's stream just ended.

| Option | Result |
|---|---|
| The worker journals cancellations before `SessionEnd` | Not built. A halt during recovery has not rebuilt the open orders, and stored runs would stay without them |
| The venue cancels them | Not built. The venue stores nothing, and may be the cause of the halt |
| Readers derive them from the stream | Chosen. `OrderLedger` already follows the open orders, and no stored byte changes |

An order without a journalled acceptance is rejected, because a cancellation must follow an acceptance. The stream decides: a fill
that it holds only as a forecast does not count.

An outside client's orders are cancelled with `E` at the end of the tape, also if it has disconnected. A venue that is stopped earlier keeps
them open, because the same command resumes it.

## Modify Order in the oracle

The venue agreed with the naive venue on all 1,000 seeds at once. Removing the loss of priority from `modify_order` fails the test.
Order Modified consumes an order reference that its wire form lacks. That is harmless and in stored streams, so it is documented and the
oracle does the same.
