# A replica returned to a directory of a lost attempt

A replica left a silent machine in an ordinary move. Its group was then [rebuilt](../../decisions/lost-replicas.md). In the same launch, a second rebuild put the replica back on the first machine, where it found its directory
from before the first rebuild. It never finished its recovery, and the run waited at 99.9% until the check ended it after 100 s.

A rebuild excludes only the machines that the replicas leave at that moment, and only later launches renamed a directory that a moved replica found. Now every move after a rebuild of the group does.
`test_lost_replicas.py` checks the renaming. The cause is inferred from the directories and logs of one run; the wait itself has not been reproduced.
