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
| **Shift a replay while the kernel shows that it only computes; otherwise the real clock, one second later** | Chosen |

Only the chosen option was built.

## Mechanism

`sim` and `live` have the real clock, so no order, fill or P&L can depend on the shift. A replay turns on Syscall User Dispatch (Linux 5.11), which needs no privilege and, unlike
seccomp, is switched by one byte in memory and ends at `fork`. During a call of the strategy, a signal handler executes the system calls of a short list: memory, reading files, printing.
With only those, the process is a function of its inputs, its files and the time that it was told, so a difference is a true dependence on that time.

Any other system call ends the shift. If the clock has been read, or is read later, the process kills itself before that call runs. An exception, a crash or a timeout after a read does the same.
The host starts one more process, which waits for the original session's header and one more second, and has the real clock. That counts as no failure.

An unlisted system call thus costs one restart. An unlisted way to read the clock gives the real time, and is merely not exposed.

## Costs

- Two stores instead of one per call, and one per run of feed events.
- A replay of a strategy that reads the clock and has threads constructs twice and ends one second later. `import logging` reads the clock.
- For such a strategy, a seed from the date is no longer exposed. Neither is a seed from the seconds that is first taken after the replay has caught up with `live`.
- A seed from the date gives `strategy` for `live` against `replay` only, and `lomond replay` reproduces it only on another day.

## Not built

A strategy that subtracts a reading of `ftime`, of a raw system call or of a private vDSO call from one of `time` sees 400 days on a replay. Patching the vDSO would close that.
So does one that compares the clock with the boot time in `/proc/stat`, or with a [file time](../bugs/strategy-process/file-time-met-shifted-clock.md) from `fstat` or of a program file.
