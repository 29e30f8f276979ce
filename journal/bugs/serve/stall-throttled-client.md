# A stall of the venue throttled a client below its rate

Found by the tester of outside clients, a model.

- **Symptom.** After the engines paused for 1 s, most orders of a client at half of `throttle_rate` were rejected with `t`.
- **Cause.** All queued messages got the time of their exchange as their arrival time.
- **Fix.** A message arrives when the gateway reads it. That does not cover a stall of the gateway itself, after which
  `ArrivalPacer` delays the backlog to the throttle's rate. Backdating it would have let a client trade on feed messages that it
  had already seen.
- **Cost.** After a gateway stall, a backlog above the burst and the cancels behind it wait for up to the stall's duration.
- **Test.** `test_stall_does_not_throttle_a_client_at_half_its_rate`.
