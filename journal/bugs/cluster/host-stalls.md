# One strategy or a paused host could hold the others

**Found by** a model that compared the stated limits with the brief and the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a stray write to its worker's page, a session stalled and the run never ended | The host checked only the range of each slice index | Each word that the worker publishes has a checksum that depends on its offset. The strategy halts as for any other stray write | `test_stray_write_of_a_plausible_slice_index_halts_the_strategy` |
| A paused `sim` or `replay` host that had taken over its machine's relay held `live` for `failure_timeout` | The supervisor did not know that `live` waited for it | The host marks its relay in the node table. On a machine with a `live` host, it is then replaced as soon as a paused `live` host | `test_live_continues_when_the_host_that_took_over_its_relay_is_paused` |
| An eighth slow strategy of a host held the others | No trailing window was free | The seventh has all instruments, and takes every further strategy from the main window | `test_strategy_finishes_beside_more_slow_ones_than_trailing_windows` |

Rebuilding a trailing window with each added strategy's instruments was rejected, because its retained slices would lack them.

**Cost.** The seventh window builds all of its host's books again, and its strategies wait for the slowest of them until another window is free. That includes one that was slow only for a while.
The replays of a replaced `replay` host start again.
