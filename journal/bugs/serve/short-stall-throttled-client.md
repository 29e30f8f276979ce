# A gateway stall under 60 ms throttled a client below its rate

Found by a tester of the fixes, a model.

- **Symptom.** With `throttle_burst = 10`, a gateway pause of 20 ms rejected half the orders of a client at half of `throttle_rate`.
- **Cause.** Only a gap of three polls counted as a stall.
- **Fix.** There is no threshold. `InputMonitor` knows a time by which the gateway had read its sockets, and `ArrivalPacer` may
  delay a message by as long as it can have waited since. The gateway also accepts no login in the 100 ms before the tape's clock advances, in which the bucket did not refill.
- **Rejected.** A threshold derived from the burst still throttles a client that has used most of its burst.
- **Cost.** A process cannot tell a stall from a sleep between two samples. A real excess is therefore delayed instead of rejected for
  up to one interval, and the cancels behind it wait as long. The interval is a tenth of the bucket's refill time, from 1 to 20 ms, so
  a gateway with a connection wakes up to 1,000 times a second.
- **Tests.** `test_stall_of_20_ms_does_not_throttle_a_client_at_half_its_rate` and `ArrivalPacerTest`.
