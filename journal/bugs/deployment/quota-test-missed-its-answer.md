# The test of the journal quota sometimes missed its answer

Found by CI. It was a defect of the test.

- **Symptom.** The flooding client's connection closed before it had an Accepted message or the halt's reason.
- **Cause.** The client sent an order behind 20,000 cancels. If 16,384 of them were still waiting, the gateway rejected it with `a`, as documented.
  The client ignored that answer, and waited until the venue closed at the end of the tape. The export of a failed run had the rejection.
- **Wrong guesses.** A login that raced with the kill of the gateway, and a reset by a close with unread input.
- **Fix.** The client sends the same cancels in two batches of 10,000, each with an order whose answer it awaits. Any rejection other than the halt's fails the test.
- **Test.** `test_session_beyond_its_quota_halts_alone_with_final_states`.
