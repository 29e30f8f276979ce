# A stopped venue keeps its clients' orders open

Reported by the review of the promises, by a model. The behaviour is unchanged, because no other keeps both promises below.

- **Symptom.** After SIGINT or SIGTERM, an outside client's resting orders have no final state.
- **Promises.** Each order gets exactly one final state. The same command resumes the day, and resting orders fill as if it had not stopped.

| At the stop | Consequence |
|---|---|
| Send and journal Canceled | The order misses its later fills, so a restart changes the reports |
| Send Canceled, and restore the order at the resume | It gets a second final state, and a sequenced message is contradicted |
| Run the rest of the tape at once | Fills are reported before their time, and the client can no longer cancel after a resume |
| Send nothing | The order gets its one final state after the resume |

A killed venue can only take the last row, and a client cannot tell either case from a lost connection, which leaves orders open too.
Readers do not take the stopped session for a finished one: its verdict is `incomplete`. The resume needs no client.

**Tests.** `test_each_order_gets_one_final_state_across_a_stop_and_a_resume` and `test_resting_order_misses_no_fill_while_the_venue_is_stopped`.
