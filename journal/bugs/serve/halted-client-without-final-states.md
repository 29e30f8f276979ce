# A halted outside session left its orders without final states

Found by the review of the promises, by a model.

- **Symptom.** After a halt, the client got a debug packet and End of Session, but no report for its open orders.
- **Cause.** Only the `reports` export derived the final states of a halt.
- **Fix.** The gateway derives the same reports from the stream, and sends them as sequenced messages. The last record also stores
  the unanswered orders, without arrival stamps, so that they are rejected. A signal still leaves orders open: the same command
  resumes the day, in which they keep filling, so a final state at the stop would be contradicted.
- **Cost.** The gateway keeps a map entry for each open order.
- **Test.** `test_halt_sends_a_final_state_for_each_order`.
