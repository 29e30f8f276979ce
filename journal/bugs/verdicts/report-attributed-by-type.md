# A missing or repeated report was attributed by its type

**Found by** a model that compared the stated limits with the brief.

**Symptom.** A venue that omitted an acceptance got `adapter`. A host or a replay that omitted a fill got `venue`.

**Cause.** The gateway's digest covered the connection, but nothing showed whether the host had saved the reply that it received.

**Fix.** The host compares its saved reports with each reply, and halts before delivery if they differ. That halt makes the cause `adapter`, and so does a
replay whose report is not that of `live`. Any other missing, repeated or reordered report is the venue's. The corpus plants three such defects in the
venue's reply and had expected `adapter`; it now expects `venue` at the same events.

**Cost.** Each report is hashed once more. A report from a forecast is compared only with the next reply, and a difference there counts as the venue's.

**Tests.** The planted bug `host_omits_fill` in `tests/integration/parity/test_report_commands.py`, `ReplayThatMiscopiesAFillIsNotBlamedOnAVenue`, and the corpus.

## A report that an adapter delays on the wall clock

No fix is possible. A host that sleeps 50 ms between a reply and its stamp writes the same journal as a correct host that the scheduler suspends there for
50 ms, wherever further stamps are taken. `adapter` would be false for the second run, whereas `environment` is true for both: the recorded delays explain every
difference, and the page shows them. In virtual time the same defect gets `adapter`. The corpus has both cases.
