# Snapshots and the new commands, tried as a user

The tester is a model that wrote none of these features. All runs were on one machine, with generated tapes of 1,000 to 1,500,000 messages. A cluster means four machines in network namespaces.

## Snapshots

| Tried | Outcome |
|---|---|
| Data at an absolute path, edited during and after a run | [Wrong content; fixed](../bugs/strategy-package/absolute-path-gave-the-edited-file.md), apart from the cases in [redirected-paths](../decisions/redirected-paths.md#not-built) |
| A callback reads an omitted file, and then deletes it or restarts from a checkpoint | [No halt; fixed](../bugs/strategy-package/read-of-a-placeholder-was-forgotten.md) |
| A callback updates a file of 16 MiB | [Halted; fixed](../bugs/strategy-package/write-to-a-large-file-halted.md) |
| `collect --delete-replicas` with written files | [Lost them; fixed](../bugs/run-store/collect-deleted-the-outputs.md) |
| 300 MiB of builds on a cluster | [Aborted; now refused](../bugs/cluster/large-builds-aborted-the-launcher.md) |
| `seccomp` fails with `EBUSY`, injected by `strace` | Status 2. The message now names the remedy |
| As the user nobody: pandas, process and thread pools, an SQLite output and a CSV output; SIGINT; a resume after an edit; a resume after restoring the file | Refused with the file's name, and then identical. The interrupted process's outputs keep their full original path below `work/PATH/STRATEGY/` |
| As the user nobody: a virtual environment inside the project | Identical, and the snapshot has none of its files |
| A cluster whose machines lack the project, in a directory with a space and an accent; `numpy.load` with `mmap_mode="r+"`; a log file; a bundle replayed without the project and the run | Identical, and the replay matches |

The wheel was tried only by its existing test.

## Commands

| Tried | Outcome |
|---|---|
| `sweep` with two days and two seeds on a cluster; locally with a truncated tape, a space in a name, a repeated tape, `--seeds 0` and a run's directory as `--output` | As documented. One seed equalled the separate `run` |
| `sweep` with a breach of `[firm.limits]` | [No cause was shown; fixed](../bugs/verdicts/sweep-failed-without-a-cause.md) |
| `--feed-from` locally and from a cluster; with a missing symbol, a missing run, its own output, or `--tape` | Identical to the earlier run, or status 2 with the cause |
| `portfolio` with a breach, a negative limit and a misspelled one | Status 1 with the event, or status 2 with the line |
| `import` of a gzip capture into a directory with quotes, which was then copied and backtested; a truncated capture; another day's tape; a used directory | As documented |

## Variants of text inputs

Each file was rewritten as editors and spreadsheets save it, or damaged on purpose.

| File | Variants | Same result | Refused with the line | Other |
|---|---|---|---|---|
| A delay CSV with `time_column` | 45 | 30 | 14 | A row with an empty delay is skipped |
| A spec with `time_column` and `[firm.limits]` | 28 | 20 | 8 | |
| A cluster file with zones, as far as `lomond node` starts | 28 | 19 | 9 | |
