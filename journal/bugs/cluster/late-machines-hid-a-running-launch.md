# Machines that answered late hid a running launch

**Found by** a model, after two tests of attachment had each failed once on an overloaded machine. Their logs were not kept, so this cause is inferred: pausing the agents gives the outcome that would fail them.

**Symptom.** If the machines took over 2 s to answer, the repeated command in a new directory started a second run beside the first. In a directory of the run, it restarted the nodes and ended any other launcher.

**Cause.** The search for the launch ended after 2 s, and counted silence as absence. The layout of a new launch then waited up to a minute for the same machines. Silence of the one machine that was asked for the launch's plan counted as absence too.
The 2 s also included the command's own stalls, such as hashing its program for the first request, which can take that long on an overloaded machine.

**Fix.** A search without a majority is repeated after the layout's wait, and then needs most of the machines that are present. The plan is requested from further machines. If they stay silent, the status is 3.
A survey no longer counts the stalls of its own process.
A longer first search was rejected, because a cluster with many absent spares would wait at each start.

**Failed attempt.** At first, an error of the layout ended the command before the second search. A test that attaches without the tape then hung once under load. The search now follows an error too.

**Cost.** One more request to each machine, if most did not answer in 2 s.

**Test.** `test_command_attaches_although_the_machines_answer_late`.
