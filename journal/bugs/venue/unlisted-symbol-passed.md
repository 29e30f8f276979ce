# A strategy passed on a symbol that the feed never lists

**Found by** the tester of the clients, a model.

**Symptom.** A symbol that only a locate's second listing named, or one after `wall.end_time`, gave status 0 without market data.

**Cause.** The check of the spec counted every stock directory message of the file.

**Fix.** It counts only those that the sequencer turns into listings.

**Test.** `test_symbol_that_the_feed_never_lists_is_refused` in `tests/integration/spec/test_listings.py`.
