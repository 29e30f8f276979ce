# Are the replaced fault tests as strict as before?

A model that wrote none of the changes reviewed ten tests that were replaced or relaxed between 5b9f063 and 4b7cc9c, and measured the margin of each changed limit. It did not review the other changes to `tests/`.

| Test | Change | Finding | Verdict |
|---|---|---|---|
| `BalancesSendersInEachEighth…` | The busiest of 100 senders is within twice the mean in each half of 96 slices, not each eighth | With groups of 25, only 48 publishers lead in 12 slices, so the old limit cannot hold. The worst ratio is 2.79 in 12 consecutive slices, 1.38 in 25 and 1.32 in 48 | Looser than needed. Now at most 1.5 in every 25 consecutive slices. Short bursts are less even than in the release |
| `MovesAllButLateReplaysOffASlowMachine` | 14 s instead of 10 s for all three faults | Both CPU faults are resolved within 10 s. The handover over a 200 ms link ends between 13.5 and 14 s, and the exclusion still within 10 s | Looser than needed. Only the slow link gets 14 s |
| `GivesEachHostTheStrategiesOfOneInstrument` | At most 16 sets of books for both paths, instead of one host per instrument | `live` still needs the minimum of 4, and `sim` needs 9. Scattering `live` could have passed | Looser than needed. One machine per instrument is required again for `live` |
| `GivesCommitsMoreCores…` | A load of 3.7 instead of 3 per stage, and a margin of one core instead of two | The policy changed on purpose (89fa025). Commits, sessions and gateways get 6, 6 and 6 cores at a load of 3; 7, 7 and 6 at 3.7; 8, 6 and 6 at 4 | Needed, but true only in a narrow range. A new test requires that neither gets fewer cores than the gateways at any load from 0.5 to 6 |
| `test_failover.py` | No fixed host counts | The planner now chooses them: on three workers, two have `live` hosts and one has the others. The failover and restart counts are still exact | Needed, but nothing ensured that a `live` host was cut off. That is asserted again |
| `test_engine_routing.py` | The held quoter trades only from its hold on, and the tape has 12 instruments | Otherwise the gateway has its own copies, and no request waits for the engine. No assertion changed, and another test pauses an engine during trading | As strict |
| `test_link_that_no_placement_avoids…` | It cuts host from gateway, not gateway from engine | A gateway now matches without its engine. No assertion changed | As strict |
| `test_abandoned_machine_resumes…` | No refusal without `--abandon-disk` | A run in virtual time now resumes without one replica. `test_wall_clock_run_does_not_resume_without_one_replica…` has the same assertion, and `test_resumption_after_a_power_loss…` covers one and two lost replicas | As strict |
| `OnlyAFailoverExceedsTheMemoryBound` | Removed | The bound moved from the choice of partitions to the length of a window. `RequiredInstrumentStaysWhileItHasRequests` covers the failover, but no test asserted the bound by itself | Partly lost. `NoWindowExceedsTheMemoryBound…` is new |
| `test_interrupted_run_resumes_to_the_exports…` | Removed | No stored release has the current rules, and each must now refuse and change no file. `test_another_build_with_the_same_rules_resumes_only_on_request` covers the option | Needed. It must return with the next release's fixture |

**Wrong guesses.** That commits never get fewer cores than sessions: at loads of 5 and 5.1 they get 6 and 7. That a window holds at most `max_size` slices: it holds one more, which is built ahead.

## Not tested

`EngineCopy::divide_memory`, which turns the budget in bytes into each window's `max_size`, has no test of its own. A window keeps up to three slices whatever the budget.
