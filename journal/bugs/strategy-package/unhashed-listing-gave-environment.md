# `diff` blamed timing for orders that a changed directory caused

Found by the tester of the core, a model.

- **Symptom.** A constructor chose its quantity from a directory listing, or from the newest of its files. Between two runs, that changed along with a delay.
  `diff` gave `environment` for orders of 100 against 900 shares.
- **Cause.** A build stores the names of its nearby files and their times, and its hash omits them. Equal hashes counted as equal strategies, so each run's copy
  replayed only its own session, and passed.
- **Fix.** If the two stored copies of a location-dependent build differ in any byte, each also replays the other session. If nothing else differs, the explanation names the nearby files
  beside nondeterminism, also with equal delays.
- **Cost.** Such a `diff` runs four replays instead of two, also after a mere `touch` of a file.
- **Test.** `test_listing_that_the_hash_omits_is_a_divergence`.
