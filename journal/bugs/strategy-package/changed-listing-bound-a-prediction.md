# A prediction from another copy of the same build could halt a correct strategy

Suspected by the tester of the core, a model.

- **Symptom.** A constructor chose its quantity from a directory listing, which changed between a run and its rerun with `--predict-from`. One kill of the worker
  halted the session with `nondeterminism`.
- **Cause.** The prediction counted as reproducible, because [the build's hash omits listings and times](unhashed-listing-gave-environment.md).
- **Fix.** For a location-dependent build, the two runs' copies must also be equal.
- **Cost.** If a file beside such a strategy has been added or touched, its prediction saves no commits. That includes a new output directory there.
- **Test.** `test_prediction_from_a_build_with_another_listing_halts_no_restarted_worker`.
