# A host that repeated a report got `incomplete` instead of `adapter`

Found by the corpus, when its rows for a host's defects were restored.

- **Symptom.** The session halted because it had saved other reports than the venue sent, but the verdict named no divergence.
- **Cause.** The comparison looked only at the first undelivered report, which was equal.
- **Fix.** That halt proves `adapter` by itself, at the halt's event. It is recognized by its cause as well as its text.
- **Test.** `Corpus.BlamesTheAdapterForReportsThatAHostAlters`.
