# Two tests failed by chance

**Found** in the project's own test runs.

**`test_returning_machine_restores_the_third_copy`** damaged a file with 16 zeros, and failed when those bytes were zero already. It now inverts them, as does
`test_damaged_input_is_named`, which wrote one zero. The other tests that damage files flip bits, truncate, or overwrite half a file with its frame headers.

**`test_broken_link_excludes_one_of_its_machines[reject]`** failed once, because an agent was silent for 2 s under load. The cause is unproven, since it never repeated. The one
suspect was the read of `/proc/net/tcp` in the agent's event loop, which walks a table that all network namespaces share. Another thread now reads it, and the loop waits at most 20 ms.

**Cost.** After a slower read, a broken link is reported one check later, which is 310 ms.

**Test.** `TcpMonitorTest.ReturnsWhileTheReadOfTheTableBlocks`.
