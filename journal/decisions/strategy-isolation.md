# Strategy isolation

A process per strategy kept one strategy's crash from the others, but not its use of time, memory and disk. Some failures of the harness
were also attributed to the strategy. All figures are from a virtual machine with 2 cores that was shared with builds.

## Whose failure it is

The monitor showed one value for every call without an input. Successive `on_save` calls looked like one long call, four kills in any of them
looked like a repeated failure, and the halting process knew no event index. A call's id now holds its kind and event index, and a counter
separates equal ids. An input still costs the same two stores. In seven alternating runs of `adapters_delivery`, the best time for 20 instruments was 29.2 ns
with either runner, and for one instrument 22.4 ns before and 27.7 ns after. Both builds varied by a factor of two on this machine, and were equal in its slow periods.

| Repeated kills from outside | Why not |
|---|---|
| Never halt | A call that exhausts the machine's memory, or kills its own process, repeats forever |
| Fail the host | One strategy then stops the run |
| Halt after 32 in one call, with the new cause `worker_failure` | Chosen |

The destructor runs after the seal. Destroying the strategy first would put a blocking destructor into the verdict, but would discard a complete
day's result and cost a second timeout and a recovery. It gets a warning instead. The first version missed that replay checks destroyed the strategy before
they saved their result.

## Uninitialized memory

| Option | Result |
|---|---|
| `mallopt(M_PERTURB)` | A reused 64-byte block kept its zeros, because the thread cache of glibc 2.36 bypasses it. It would also fill every slice |
| Wrap `malloc`, with a function-local static and one shared path | `malloc(64)` and `free` took 17 ns instead of 9 ns, in one noisy run |
| Wrap `malloc` with a tail call, and fill only while the monitor shows a call | 9.3-9.5 ns against 9.0-9.2 ns outside calls, and 11.5-11.8 ns inside. Chosen |

Filling commits memory that a strategy has only reserved, so only 64 KiB of each block and 16 MiB beyond that are filled. The customary
`0xA5` is about -2.5e-127 as a double, which vanishes in a sum. `0x5B` and `0xC5` are large in every type. `sim` keeps zeros, which a backtest usually had.

## Timers

A timer that rearms at the current time reached the flood limit after 400,000 commits, or over 330 s. A limit on all timer events in a shorter
window would halt a strategy that sets one timer for each message of a burst. So only chains count, in which `on_timer` sets the next timer. A chain that
catches up on overdue deadlines advances them and is exempt. `scripted` chains its rows, so chains with small steps get 50,000 links instead of 2,000.
A chain with steps of 10 us is legal, and remains as slow as its commits.

## Memory and logs

`RLIMIT_DATA` counts reserved address space, such as thread stacks, and `RLIMIT_FSIZE` would also limit a backtest's journal. The parent therefore reads
resident memory in its existing 100 ms check, and copies the output from a pipe.

## Shared inputs and checkpoints

The table gives the peak of the sum of all processes' anonymous memory, sampled every 100 ms, and the size of the run. The tape has 2,000 messages,
and the checkpoint runs have a checkpoint every 200. Each is one run; the later build was not optimized.

| Run | a2904a6: memory, disk | After: memory, disk |
|---|---|---|
| 30 strategies, 40 engines | 66 MiB, 1 MiB | 68 MiB, 1 MiB |
| The same with a 70 KB file for three delays | 1,355 MiB, 14 MiB | 75 MiB, 1 MiB |
| One strategy with a 32 MiB parameter file | 2,992 MiB, 353 MiB | 171 MiB, 33 MiB |
| A random state of 17 MiB | 2,531 MiB, 1,378 MiB | 261 MiB, 460 MiB |
| A random state of 70 MiB | 572 MiB, dropped | 566 MiB, 631 MiB |

Shared pointers would have left one copy in every node and needed a table in every encoding. A configuration now holds a hash, and a process maps the
file on first use, so an engine maps none. The price is that session headers are no longer self-contained: bundles carry their inputs, and `verify` checks the files.
Older runs are converted when they are decoded, so they compare equal to new ones.

The replicas caused most of a checkpoint's memory: one reached 1,223 MiB, because the state passed through the write-ahead log as one record. With one
part of 1 MiB in flight on a bulk stream, none exceeds 39 MiB. These runs also showed the same peak for every node, because `ru_maxrss` survives `exec`.

## Counters

Workers reported their counters when they finished, so a kill lost them. Reporting periodically from the host would still lose the last interval at each host
kill. The supervisor now owns a table for each session, in which the worker counts directly. A killed host loses only up to 100 ms of its workers' CPU
time and its own counters since its last status.

## Memory that a worker can overwrite

A worker mapped all of its host's counter tables, and its page said whether the session was sealed. An overrun could thus abort the host at each restart, or end a session without a seal.

| State | Now |
|---|---|
| The seal | The host reads it from the journal after each exit. A message from the worker was rejected, because the worker learns of the seal from shared memory too |
| Slices, window and fatal call | The host has its own copy and builds each new worker's page from it. A page with a damaged canary or an impossible value halts the strategy |
| Counters | A worker maps only its own table, and the host counts in another. A name has a checksum, and a damaged entry is free again |

A single stray write of a plausible value passes these checks. It can make that worker hold a window, as a slow strategy does.

## Busy threads

Three market makers ran beside a strategy with 32 spinning threads per path, on 200,000 messages and three cores. Without the threads, the run takes 0.5 s.

| Treatment of the threads | Seconds |
|---|---|
| None, at 25c739a | 5.0, 5.1 |
| A higher nice value, checked once a second | 10, 31 |
| The same, checked every 100 ms while the process is busy | 6.0, 7.6, 9.6 |
| That with `SCHED_IDLE` | 2.5, 7.1, 7.7 |
| That with `SCHED_BATCH` and a 3 ms time slice. Chosen | 0.88, 0.90, 0.98 |

The weight alone was expected to suffice. But in the last four rows the threads had inherited a worker's 100 us slice. cgroups need a delegation that a user's shell may lack, and `setsid` with
autogroups would cancel the scheduler's own nice values. A call that waits for such threads is charged only their CPU time, so their low priority cannot cause a timeout.

## Descendants

Killing a node's process group missed the children of backtests, those that call `setsid`, and all of them after a `SIGKILL` of the command. A subreaper can be killed too, an environment
variable is lost with `env -i`, and a PID namespace needs permission. An unused resource limit is inherited by every descendant and readable with `prlimit`, so a random value in it marks them.
