# Verdicts

## Problem

A full night has 300 strategies with three to five streams each, 12 G inputs and 120 M orders and reports per path. The
verdicts must take seconds and never be wrong, and a real defect must not hide behind earlier timing noise.

## Finding the first difference

| Option | Cost per night (estimated) | Outcome |
|---|---|---|
| Expand both sessions and compare every event | 4 x 12 G events at about 100 ns with book building: 4,800 core-seconds | Rejected. `lomond verify` expands each distinct session once |
| Compare entries pairwise, without the feed | `live` is read three times, and a pair is tied to one thread | Rejected |
| Scan each stream once, digest its literal reports and outputs at each mark, and compare the marks | 5 x 120 M entries at about 60 ns: 36 core-seconds | Chosen |

Only the interval around the first unequal mark is expanded with the feed. The chosen option rests on 64-bit digests for
reports and outputs, as the other cheap one does for the feed. Three details decide correctness:

- An expansion shows the inputs that the journal *references*. If a host dropped one, the first visible difference is an
  output on apparently equal inputs, which would blame the strategy. So both sessions are read on to the next mark, and
  each output's time is checked against its cause, before anything is classified.
- A late or missing report appears as a feed event in its position. The input that sorts first is the one that the other
  session lacks, so that input is classified.
- The report on which a session halts is saved but never delivered. Without comparing it, a fill applied twice would be
  `incomplete` instead of `venue`.

A feed event that is lost after the host's hash check gets a range of up to 65,536 events. The digest step is invertible,
so a search from both ends could find one dropped event, but not a swapped or altered one. It was not built.

Marks alone left a wrong verdict. An unsealed session has no digest after its last mark, and a restarted worker computed the
digest again from the intact feed. An altered price that changed an order but no time was then reported as `strategy`. Each record
now has 32 bits of the digest, which cost 6 bytes per commit, and recovery checks them before it reports nondeterminism. The range
also shrinks to the inputs between two commits.

## Noise

Tolerances cannot tell a 4 ms delay from a 4 ms bug, so `environment` needs exact reproductions.
[reconciliation.md](reconciliation.md) describes them.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A report that is repeated byte for byte is an adapter's fault | The venue's planted double fill repeats the match number too. Connections cannot do that unnoticed, because each exchange has a digest | Missing and repeated fills are `venue`; answers to orders are `adapter` |
| Every feed partition of a finished run is sealed | A tape without system events has no stream for partition 0, and a correct run was `incomplete` | Only partitions that a manifest lists are checked |
| Each open stream can have its own store | A store indexes all replicas and holds 12 descriptors per group | One store per thread |
| A report that is 50 ms late is always `adapter` | On the wall clock the late stamp is the recorded environment | The corpus expects `environment` there, and the report shows the distribution |
| The order at the same price that arrived nearest in time is the same order | The race sentence named an earlier order that had already filled | An order with another identifier counts only if it was withdrawn after the filled one arrived |
| A twin run without the defect gives the expected index | On the wall clock, 2 of 1,215 pairs disagreed by 2 and 18 events: the twin has stamps that the defective run never recorded | All wall-clock pairs with a report defect take the index from the defect's own log |

## Measurements

The corpus of 1,215 pairs takes 77 CPU seconds on a loaded 2-core machine, including the runs themselves and their
exports. The cost at the scale of a full night has not been measured.

## Publishing verdicts early

Hosts tell the launcher which sessions are sealed, and its threads judge a strategy as soon as all of its streams are.
Polling the journal instead would rescan the replicas' directories for each open stream. A replica can lose or repair its
disk during such a read, so a result that met a read error is not published, and is computed again after the run.

The peaks come from the scan that the verdicts need anyway. The position difference needs the fills of `sim` and `live` in
one order. Keeping a day's fills in memory would be unbounded, so the two scans advance in turn, by the time of their next fills.
