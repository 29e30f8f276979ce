# After an engine kill, `lomond run` never answered some re-requests of a listener

Found by a model with the [wall-clock benchmark](../../measurements/recovery-time.md#unanswered-gap-requests-after-an-engine-kill).

- **Symptom.** 271 of 160,000 re-requests got no reply, despite retries. No strategy was affected.
- **Cause.** Engines kept only the hosts' window, which passes a restarted engine's backlog within milliseconds.
- **Fix.** On the wall clock with multicast, engines keep sent slices as under `lomond serve`. A restarted engine also rebuilds the second
  before the window, which covers the requests that were open at the kill.
- **Rejected.** Reporting the retention to the coordinator, as under `lomond serve`. Hosts recover by the same `passed_end`, and
  strategies would wait while the engine rebuilds and repeats 5 s of the feed.
- **Cost.** The engines of such a run together keep up to 8 M more messages with their books, and a restart repeats one more second.
  Neither was measured at full rate.
- **Test.** `test_restarted_engine_answers_requests_for_packets_before_its_window`.
