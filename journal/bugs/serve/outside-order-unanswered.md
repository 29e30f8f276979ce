# An outside order got no answer

Found by the tester of outside clients, a model.

- **Symptom.** An Enter Order got no answer if it reused the token of an ignored Replace in the same TCP write, or if it arrived
  during the session's last exchange or commit.
- **Cause.** The token was judged before the Replace's outcome was known. The record with the end of the day also sealed the
  stream, before the client could know of it.
- **Fix.** Such a message, and those behind it, wait for the Replace's exchange. The stream is sealed by a record of its own, 250
  ms after the end of the day is committed; the venue rejects orders until then.
- **Cost.** End of Session comes 250 ms later.
- **Test.** `tests/conformance/test_order_answers.py`.
