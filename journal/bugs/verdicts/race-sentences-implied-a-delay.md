# Race sentences implied a delay that did not exist

**How it showed.** A report was "still 132ms away" although its order message had not been sent. An order "reached the venue 76.5ms later" because it was sent later.

**Cause.** Both sentences subtracted two times of arrival, and did not look at when the message started.

**Fix.** The first now says when the other session sent the message, or when its fill occurred, if that was after the decision. The second adds the difference of the send times.
`tests/statement_checks.py` rejects the former sentences.

**Test.** `test_report_is_not_called_under_way_before_its_order_was_sent` and `test_later_arrival_is_attributed_to_a_later_send`.
