# Bundled strategies ignored the quotes of their snapshot

**Found by** the tester of the clients, a model.

**Symptom.** A `twap` that started during the day in a quiet book bought nothing, with status 0.

**Cause.** Prices were taken, and the timer started, only in `on_book_update`, which a snapshot does not call.

**Fix.** The snapshot's listings set the prices and start the timer. Stored runs replay with `use_snapshot_quotes` false.

**Cost.** The results of bundled strategies with a `start_time` change.

**Test.** `test_bundled_strategy_trades_on_the_quote_of_its_snapshot` in `tests/integration/spec/test_listings.py`.
