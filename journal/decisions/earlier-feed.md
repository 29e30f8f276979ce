# Taking the feed from an earlier run

## Problem

One strategy's full day took 321 s after an edit. It read, validated, compressed and journalled 800 M messages again, of which it needed 3%, and it needed the tape.

## Options

| Option | Decision |
|---|---|
| The new run refers to the earlier journal | Rejected. Deleting the earlier run would destroy it, and every reader would need two journals |
| The selected messages are cut into new slices, like a small tape | Not built. The cutter assigns keys, which depend on the messages left out. The tape's end time would need a special case |
| **The sequencer copies each slice without the other instruments** | Chosen |

The copy replaces only the cutter. Validation, checkpoints, the comparison after a restart and the tape's hash use the same code as with a tape. [Sections](feed-by-instrument.md) let it decode only the selected instruments.

The spec names the earlier directory as its tape, and `TapeFile` answers with that run's fingerprint and hash. So resuming, `--previous`, `--predict-from` and the placement of the sequencer needed no change.

A copy keeps the listings of all instruments. A later copy can therefore tell that a selected instrument is absent, from the data and not from a flag that a resumed run might lose.

## Measured

One light strategy on the busiest of 2,000 instruments, with 16 M messages in 1,600 slices, which is a full day's count. Each is one run on a heavily loaded machine.

| Feed | Seconds | Output, MB |
|---|---|---|
| The tape | 46.6 | 3,170 |
| `--feed-from`, with the sequencer 20 slices ahead | 32.8 | 70 |
| `--feed-from`, at full speed | 4.7 | 70 |

**Wrong guess:** that the sequencer's lead was harmless. Gateways and hosts follow the manifests in batches, with pauses of up to a second, so a lead of 20 small slices allowed only about 50 a second.

A commit then waited for the chunks and again for the manifest, for every slice. A sequencer at full speed now commits up to 8 slices together. In three alternating runs with 1,600 slices of 8 M messages,
the copy took 4.6, 3.4 and 6.4 s without that, and 1.4, 1.6 and 1.0 s with it.

## A full day

The night's strategy `busiest`, with seed 7711 and 800 M messages, on 8 cores of a quiet 32-core VM with AMD EPYC processors, at c8537f9. The source is a run of one observer, which took 93 s on all 32 cores.

| Setting | Seconds | Where they go |
|---|---|---|
| Default, one run | 99.2 | 88.4 s for 298,822 commits of `live`. The copy of the feed takes 5.3 s, beside them |
| `cluster.predictor = true`, three runs | 32.1, 31.4, 30.6 | `live` waits 16 to 17 s for its gateway and computes for 11 s |

The rerun takes 629 MB, and its source 22,846 MB.

## Not built

- The wall clock, which needs the ticks of the filtered messages.
- A backtest as the source has small slices, which the copy does not merge.
- A copy that is unfinished when its source is deleted cannot resume with the same command.
