# A re-request for 65,535 messages made a capture unreadable

Found by the tester of outside clients, a model.

- **Symptom.** A complete capture of a unicast feed got status 2, because the reply to the request had "no common message" with the feed.
- **Cause.** That request has the bytes of an end-of-session packet, so its source was not known as a requester.
- **Fix.** Such a packet also counts as a request, unless it goes to a destination of the feed. Counting each one would make the inbound channel of a relay a
  retransmission, which is exempt from the check for common messages.
- **Test.** `test_redundant_channels_and_retransmissions_fill_gaps`.
