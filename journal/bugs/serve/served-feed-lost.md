# A served venue never sent part of its feed

Found by the tester of outside clients, a model.

- **Symptom.** After a journal stall of over 5 s, a listener lacked messages that no re-request returned. If an engine's machine
  died near the end, the tail and the end-of-session packets were missing. The status was 0.
- **Cause.** The gateway moved the window and ended the run by the clock. Nobody knew what the engines had sent.
- **Fix.** Each engine keeps a slice until 5 s after it has sent it, and reports its first kept slice to the coordinator, which
  journals the least. A restarted engine starts there. The run ends only when every engine has sent its end of session.
- **Cost.** A resumed venue sends the feed of the whole outage first, and orders may wait for that. The venue waits for a lost
  engine. `lomond run` has no outside listeners, so its engines still keep only the window.
- **Test.** `tests/conformance/test_feed_publication.py`.
