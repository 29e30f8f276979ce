# One strategy could hold or end the run

**Found by** the tester of the feed, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A leaking strategy was killed and restarted without end | Only kills in one and the same call counted | Kills count unless they come at a later event than all before | `test_kills_near_one_event_halt_the_strategy` |
| A sealed worker never exited | `fflush(nullptr)` waited for the lock of a stream that a strategy's thread was reading | `fcloseall`, under the destructor's timeout | `test_thread_that_reads_a_stream_does_not_delay_the_exit` |
| A stopped worker or hung predictor held other hosts | Another host's wait moved only sessions that were in a call | It also moves a session without progress for three periods | `test_worker_that_waits_for_its_predictor_holds_no_other_host` |
| A loop of short subprocesses evaded `callback_timeout` | The CPU time of ended children was omitted | It is included, with that of ended threads | `test_short_subprocesses_count_toward_the_callback_timeout` |
| A feed delay of 30 s filled the ring | Each slice that the session spanned held the books of all strategies | Such a session moves to a trailing window with only its instruments | `test_long_feed_delay_does_not_fill_the_ring` |

**Cost.** A correct strategy that is killed 32 times before it gets further is halted too, even if the kills hit different calls.
