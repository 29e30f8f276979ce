# An interval without a message was called the end of the tape

Suspected by the tester of outside clients, a model.

- **Symptom.** With no message between `start_time` and `wall.end_time`, `serve` gave status 2 and said that the tape ends at its last earlier message, although the file continues.
- **Cause.** The check reads the journalled feed, which stops before `end_time`.
- **Fix.** The error names `end_time`. The status stays, because the day ends after that message and nothing can trade.
- **Test.** `test_interval_without_a_message_is_not_called_the_end_of_the_tape`.
