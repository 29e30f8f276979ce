# Every place that deletes, truncates or replaces a file

Several bugs destroyed data without evidence that it was unwanted or copied. This lists each such operation in `src/`, found by searching for the library and system calls.

| Place | Operation | Evidence, and flushes before it | Finding |
|---|---|---|---|
| `Storage`, at its start | Truncates the segment file and the logs | Intact later updates are flushed to `salvage`, and the logged ones to a checkpoint | [Fixed](../bugs/journal/read-error-truncated-the-journal.md) |
| `Replica`, after recovery | Deletes `salvage` | The restored records are flushed, and no record is lost | New |
| `Storage` | Reuses a log file; deletes both at shutdown | A checkpoint has flushed their updates | Sound |
| `Storage` | Replaces the manifest | The segments that it covers are flushed. Atomic and durable | Sound |
| The single local copy | Truncates a partial frame | It holds the lock, and the file ends within the frame | A read error looked the same, and now throws |
| Identity file | Created | The directory is flushed before the first record. Only the name matters | Sound |
| `--abandon-disk`, locally | Renames the directory | Deletes nothing | Sound |
| Injected disk faults | Delete or replace a replica's directory, and `old-disks/` | The spec asks for it | Sound |
| `backtest` | Deletes an unfinished backtest's journal | It holds the lock, and has the same tape, spec and builds to compute it again | Sound |
| `collect` | Deletes or renames `journal.partial` | Only `collect` writes it. It is flushed and verified before the rename | Sound |
| `collect --delete-replicas` | Deletes the run on the machines | The copy is flushed, verified and complete | [Fixed](../bugs/run-store/collect-trusted-an-incomplete-copy.md) |
| `runs` | Deletes an output directory | Its age, the lock, the machines' answers, and the names that a run writes | [Fixed](../bugs/run-store/retention-deleted-running-and-nested-runs.md) |
| `runs` | Deletes the run on the machines, then its index entry | A flushed deletion request, or the operator's option. Every machine has confirmed | [Fixed](../bugs/run-store/retention-deleted-needed-replicas.md) |
| `run.bin`, `remote.bin`, `placement.bin`, `launch.bin`, builds, inputs, passwords | Replaced | Atomic and durable | Sound |
| An agent's builds and inputs | Replaced without a flush | After a restart, the agent receives them again before it uses them | Sound |
| `unpacked/` | Renamed into place | Its files are flushed first | Sound |
| Results, `spec.toml`, `status.bin` | Replaced | | Some had no flush; a bug of its own |
| `endpoints.json` | Deleted and replaced without a flush | It describes only the running launch | Sound |
| `bundle` | Replaces its output | The file is flushed | Its directory was not. Fixed |
| `tape generate` | Replaces its output | | It had no flush, so a power loss could leave a shorter tape. Fixed |
| `init` | Writes examples without a flush | They can be written again | Sound |
| Temporary directories, spill files | Deleted | The process has created them under a unique name | Sound |
