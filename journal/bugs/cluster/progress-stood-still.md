# Progress stood still while the run advanced

**Symptom.** After a slow machine's sessions had moved, a run on 131 machines showed 1.5% for 700 s, a moved strategy as its bottleneck and up to 13 hours
remaining, while it advanced to 35%. A wall-clock run with `wall.start_time` showed 0.0% throughout.

**Cause.** Progress was that of the slowest host of any path, and the bottleneck was frozen while that host was behind the value shown. A replay that moves starts at 0, and on the wall
clock `sim` and `replay` are throttled and start at the beginning of the tape. Besides, only a window's builder reported progress, when it freed a slice while its window was the slowest.

The 700 s were **not reproduced**: cutting off one of 8 namespace machines froze the display for 3 s only. So it is not known which of these held the host at 1.5%, and all are removed.

**Fix.** A host reports whenever its workers' demand changes. The run's progress is that of `live` and `sim`, or on the wall clock `live`'s share of its time, less a tenth of the other paths' lag. The bottleneck follows the same host.

Scheduled faults never used the displayed value. They wait for the slowest `live` host, which after a move first has to catch up.

**Tests.** `RunTrackerTest.ProgressFollowsTheTradingPathsWhileAMovedReplayCatchesUp` and `test_progress_on_the_wall_clock_counts_from_the_start_time`.
