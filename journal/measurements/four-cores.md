# The night on 4 cores

Three pairs in [urgent-turns](../decisions/urgent-turns.md) were 2 to 10% slower than 704fc3c. **That did not reproduce**, so no code changed.

All runs are `taskset -c 0-3 bench/night.py --scale 0.002 --seed SEED`, with the kills, in a network namespace on an otherwise idle 32-core AMD EPYC VM. No run had a wrong verdict.
A change is the geometric mean of the ratios of runs with equal seeds, with its 95% t interval.

## One run at a time

The two commits alternated, with one VM for each row. Times are seconds to the last verdict.

| Commit; seeds | 704fc3c: mean, range | The commit: mean, range | Change |
|---|---|---|---|
| f50bd02b; 4700 to 4705 | 18.5, 17.3 to 20.3 | 18.4, 17.0 to 20.6 | -0.6% (-8.1 to +7.6) |
| 2879bf72; 4711 to 4726 | 19.6, 17.7 to 22.4 | 18.8, 16.8 to 21.4 | -4.1% (-7.5 to -0.5) |
| All 22 pairs | 19.3 | 18.7 | **-3.1% (-6.1 to -0.1)** |

A pair's ratio has a standard deviation of 7%, and the newer commit was slower in 6 pairs, by up to 11%. Three pairs therefore cannot resolve 5%.
The interval excludes a slowdown of 3%. It hardly shows a gain, since the medians are 19.05 and 18.9 s, and in the second row 704fc3c always ran first.

**The additional rounds are real**: 12,878 against 12,320 in the second row, or +4.6% (+1.0 to +8.4).

## Each change by itself

Temporary switches, which are not in the history, reverted one change each in f50bd02b. The eight variants ran simultaneously on 4 cores each, with seeds 4700 to 4708, and the cores rotated.
They shared the disk and the host, so a run took 27 to 38 s and about 55% more CPU time. An effect that needs a fast disk could be hidden here.

| Reverted | Mean, s | Change | Rounds | CPU seconds |
|---|---|---|---|---|
| Nothing | 30.5 | | 10,047 | 80.6 |
| Everything: 704fc3c | 31.0 | +1.7% (-1.0 to +4.5) | 9,655 | 81.6 |
| `SharedRings`, 82915e4 | 31.0 | +1.9% (-0.8 to +4.7) | 9,785 | 81.8 |
| The thresholds and the sample count of 98e635b | 30.8 | +0.8% (-2.1 to +3.9) | 10,136 | 81.7 |
| Parts of 4 records, 2659e2d | 30.8 | +0.8% (-1.6 to +3.4) | 10,261 | 81.2 |
| The tails' delay of 50 ms, 2659e2d | 30.7 | +0.7% (-1.5 to +2.9) | 10,055 | 81.0 |
| The previous four together | 30.8 | +0.9% (-0.7 to +2.6) | 9,781 | 81.5 |
| The packed feed, bcf6beb | 31.4 | +3.0% (+1.4 to +4.6) | 10,012 | 84.0 |

No revert is faster. Only the rows without `SharedRings` have fewer rounds, which suggests that cheaper rounds are more frequent. That was not tested further.

Three other suspects were excluded by reading the code, not by timing:

- ae3be35 changes the scheduler, which does not start below 5 cores.
- 9b1d8a40 paces nothing with a multicast feed, which this night has.
- 85ec69a6 defers replies only in `RemoteRoundPolicy`, and replicas on one disk use `LocalRoundPolicy`.

## Against the release

`bench/night.py --scale 0.01 --no-kills` with the seeds 4621 to 4623, alternately on a VM with 8 AMD EPYC cores, of which `taskset` selects 4. No run used predictors or had a wrong verdict.

| Cores | Commit | Last verdict, s | 5b9f063, s | CPU seconds | 5b9f063 |
|---|---|---|---|---|---|
| 8 | 60fa997e | 22.6, 22.9, 22.1 | 36.3, 28.6, 25.0 | 126, 126, 122 | 163, 134, 118 |
| 8 | 58b3b184 | **20.6, 21.1, 20.3** | 25.4, 28.8, 28.4 | 113, 118, 116 | 120, 135, 131 |
| 4 | 60fa997e | 49.0, 45.9, 43.5 | 52.9, 47.4, 42.7 | 149, 140, 138 | 166, 150, 139 |
| 4 | 58b3b184 | **38.9, 37.3, 38.6** | 44.9, 45.8, 43.2 | 126, 123, 125 | 149, 154, 138 |

The two commits ran 18 minutes apart, and the release ran second in the earlier series and first in the later, so the rows do not compare them with each other.

## Not measured

ae3be35 itself, at which the three pairs were taken, was not timed again. Nor were 1 or 2 cores, or a scale above 0.01.
