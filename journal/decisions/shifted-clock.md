# Exposing a seed from the time without changing any other result

The paths of a run start within one second, so `random.seed(int(time.time()))` agrees on all of them, and a seed from the date always does. Release 5b9f063
set the clocks of `live` and the replays back by 400 and 800 days, and converted deadlines in 14 wrapped functions. That list was incomplete twice:
[first](../bugs/strategy-process/shifted-clock-broke-waits-and-tls.md) and [second](../bugs/strategy-process/shifted-clock-broke-absolute-deadlines.md).

A false time is harmless only while it meets no true one. No list of the places where it can do so is complete, so the list must be of what is harmless.

| Option | Outcome |
|---|---|
| Wrap more functions | Rejected. libstdc++ and Go make the futex call themselves |
| Convert deadlines in a seccomp handler | Rejected. The kernel's list is closed, but certificates, signed requests and file times stay wrong |
| A time namespace | It does not cover `CLOCK_REALTIME` |
| Only real clocks, with replays one second later | It can change no result, but misses seeds from the date and tests such as `datetime.now().hour > 15` |
| Shift a replay, and confirm a difference with a second shift | Rejected. A wait that ends early makes the outputs depend on a race, so two shifts differ for a correct strategy too |
| Shift four functions of the C library back, while the kernel shows that the replay only computes | Built (4edc6d1) and replaced. `ftime`, a raw system call, the vDSO, `fstat` and `/proc/stat` gave the real time beside the false one, and any wait, write or thread ended the shift |
| Keep that, and confirm a difference with a control | Rejected. Outputs are f(shifted, real). A seed is g(shifted) and a comparison is h(shifted - real), and no choice of shifts tells them apart while the real time stays readable |
| Another time zone instead of another clock | Rejected. It misses seeds from UTC, and blames a strategy that formats the tape's time as local time |
| **Shift a replay ahead, below every library, while its system calls behave as they would on that day; otherwise the real clock, one second later** | Chosen |

## Mechanism

`sim` and `live` have the real clock, so no order, fill or P&L can depend on the shift. A process learns the time only from the vDSO or from a system call, and a replay controls both:

- It overwrites the three clock functions in its own copy of the vDSO, through `/proc/self/mem`. No function of the C library that reads a clock is wrapped.
- It turns on Syscall User Dispatch (Linux 5.11), which needs no privilege and, unlike seccomp, is switched by one byte in memory and ends at `fork`. During a call of the strategy, a signal handler executes
  the system calls of a list. It shifts the results of the clock calls and the times of files that changed since its start, and converts the deadlines of `futex` and `clock_nanosleep`.
  `pthread_create`, which was wrapped already for failed allocations, turns the dispatch on in the new thread.

The replay is then an execution that could really happen 400 days later, with the same files, so a difference is a true dependence on the time. That is why the clock is ahead: a clock that is behind
meets files from its future. A `stat` of an older data file by name still ends the shift, because a test of a model's age is no defect of tonight's run. So does a file of `/proc` or `/sys` outside a short list.

Any other system call ends the shift. If the clock has been read, or is read later, the process kills itself before that call runs. An exception, a crash or a timeout after a read does the same.
The host starts one more process, which waits for the original session's header and one more second, and has the real clock. That counts as no failure.

The destructor has the real clock, but a thread of the strategy keeps the shift until it makes an unlisted call. At first it lost the shift there too, and a periodic thread that the destructor joins
then slept for 400 days, which cost each run a `callback_timeout`.

An unlisted system call thus costs one restart, and there is no list of library functions.

## Costs

- Two stores instead of one per call, and one per run of feed events.
- Every reading of a clock in a replay's process is a system call. Lomond itself made 1,493 in the replay of a market maker on 2 M messages.
- A replay of a strategy that reads the clock and starts a process or connects constructs twice and ends one second later. `import logging` reads the clock.
- For such a strategy, a seed from the date is not exposed. Neither is a seed from the seconds that is first taken after the replay has caught up with `live`.
- Of 29 [varied Python strategies](redirected-paths.md) that added the date to a signal, 20 got `strategy` in one run. The others use SQLite, shelve, a temporary file, a signal, `uuid1` or the cache of joblib.
- A seed from the date gives `strategy` for `live` against `replay` only, and `lomond replay` reproduces it only on another day.
- A kernel that refuses writes to `/proc/self/mem` gives every replay the restart.

## Not built

- The shift across `fork` and `execve`. A connection can never have it, because the peer has the real time.
- The main thread's destructor or `atexit` handler still waits for `callback_timeout` if it sleeps until a system time that a callback has computed. No verdict changes.
- The age of a directory, of the script, or of a file by `fstat` is 400 days greater in a replay, so an output that depends on it gives `strategy`.
- Code that decodes the kernel's `[vvar]` page itself reads the real time.
