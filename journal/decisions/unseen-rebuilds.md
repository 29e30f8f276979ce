# A rebuild that no launcher has seen

## Problem

The controller [rebuilds a group](lone-survivor.md) without the launcher, and a nondeterministic strategy may then write other records. Two commands gave results of the replaced attempt:

- A reader that reached only two abandoned disks took them for the group, because neither they nor the output directory knew better.
- A launcher that was cut off during the rebuild, and then started a new launch because the voters were lost, kept its verdicts. The list of rebuilt groups belonged to one launch. It also kept its belief that the tape was journalled.

## Whom must a reader ask?

Some set that has stored the rebuild must intersect the set that the reader hears from.

| Set | Why not |
|---|---|
| The group's machines | A rebuild without a survivor has none of them |
| Most machines, as first proposed | A run that has lost half of its spot machines over some hours could rebuild no more. Majorities of an edited cluster file need not intersect either |
| The launcher | The run must not need it |
| **Most voters** | Built. A controller has them by definition, so a rebuild only waits for one more flush |

The voters change too. So each placement lists them, and the version with both the old and the new voters ends only when a majority of each has flushed it. The reader takes the latest placement among the answers, and needs most of *its* voters.

The price is paid by readers of a run whose launcher died: if three of five voters are gone too, the reader refuses until the run is resumed, or those machines leave the cluster file. A launcher that sees the end of a launch stores no voters, so a stopped
run stays readable from two disks, or from [handed-over copies](changing-machines.md). After SIGINT, it now waits up to 1.5 s for that last configuration.

A wall-clock run or a served venue rebuilds only beside a survivor and replaces no commit, so its readers do not refuse. They only prove no end of an unsealed stream in a group that lacks an answer.

## Launches

A launch cannot wait for the voters, because their loss is the reason for most new launches. In virtual time, continuing from the earlier disks is one more recomputation: the launch's number hides the other attempt for good, and the verdicts
that the launcher has kept describe the attempt that continues. The report now names the voters that may have gone further. In other runs, `--abandon-disk` could name the survivor of an unseen rebuild, so it now needs most voters, or their names.

## Verdicts

| Option | Consequence |
|---|---|
| Discard the verdicts at every new launch | A third of the machines takes most voters in one of five cases, and most verdicts would then be repeated for nothing. Results that an earlier command had saved would stay |
| **Store the version of the last rebuild with the placement, and carry it into later launches** | Built. The launcher, the saved results and the portfolio start again when it changes |

## Checks

`test_unseen_rebuild.py` was an expected failure, and now also checks the refusal's status and that the reader recovers. The simulation of the control plane cuts the launcher off for a whole rebuild and restarts all voters.
**Wrong guess:** that its check of announced strategies would catch the planted bug `forget_rebuild_of_earlier_launch`. A recomputed stream had got the same commit numbers again. The check now also compares the number of lost commits.

## Not built

- A reader does not look for a later launch from a *copy* of its output directory. That launch is a fork of the run.
