# Checks of times against the tape

A `start_time` or a scripted row after the end of the tape gave an empty session and the verdict `identical`.

The first fix read the tape up to the latest such time before the run, on the guess that few specs name a late time. The
reference night does: some strategies join a quarter of the way through market hours, so every night would have begun by
decompressing gigabytes on one thread. A compressed tape cannot be read from its end.

The check before the run now stops after 256 MiB, which covers excerpts, where the mistake is likely. For a larger tape,
the same requirement is checked against the journalled manifests after the run and before any verdict.
