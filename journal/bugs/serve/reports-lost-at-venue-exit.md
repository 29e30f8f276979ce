# A served venue exited before a slow client had its reports

Found by the tester of outside clients, a model.

- **Symptom.** A client that read 1,000 reports a second got 4,130 of its 10,000 final cancels, and the status was 0.
- **Cause.** The venue exited 2 s after the last commit, whatever its connections had still to send.
- **Fix.** The gateway waits until each logged-in client has acknowledged End of Session in TCP, has closed, or has accepted no
  byte for 30 s.
- **Cost.** A slow client delays the end of the command.
- **Test.** `test_venue_waits_for_a_client_that_has_not_received_its_reports`.
