# A verdict described sessions that had been lost

A strategy finished and got its verdicts. Then its journal group lost three disks, and its sessions were [recomputed](../../decisions/lost-replicas.md). The launcher evaluated each strategy once, so `summary.json`
kept the first attempt, with `recomputed_from_event` null. For a strategy that reads an external file, it gave 22,187 events where the stored session had 22,266.

The code also allowed a verdict to start on one seal from before the rebuild and two from after it, and so to read an unfinished stream. That was not observed.

The first rebuild now discards all results, including those in progress, and every strategy is evaluated on its machine when the last session has ended.
`test_recomputed_verdicts.py` fails without that.

**Not built:** keeping the verdicts of strategies whose hosts did not restart. A seal would need its host's assignment number. Until then, a run that stops after a rebuild has no verdicts before it is resumed.
