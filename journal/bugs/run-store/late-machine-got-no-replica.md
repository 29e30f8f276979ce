# A machine that answered late got no replica

**Found by** `test_run_stays_readable_after_its_machines_are_replaced_twice`, on a loaded machine.

**Symptom.** Three machines got SIGTERM while their three replacements were starting. One replica was not handed over, although a replacement had none and most of the 25 s remained.

**Cause.** A leaving machine listed its targets once, from those that answered within 0.5 s. The others in that list were leaving too, or had taken a peer of the replica. Starting one replacement 0.7, 1.5 or 3 s late reproduced it each time.

**Fix.** While replicas remain, it reads the cluster file again and asks the machines that have not answered, or that stopped answering during a copy. It gives up when none of them answers for 4 s.

**Cost.** A machine whose replicas nobody takes exits up to 4 s later if its cluster file lists a silent journal machine, as at the end of a shutdown of the whole cluster.

**Limit.** A replacement that starts later than that gets nothing. Waiting for all 25 s would delay every such shutdown.

**Tests.** `test_machine_that_answers_after_the_others_have_refused_takes_the_replica`.
