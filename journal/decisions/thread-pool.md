# Threads of parallel loops

**Problem.** The verdicts of a full night on 32 cores came 13 s after the last seal, against a target of 5 s. In a profile of a twentieth's verdicts and portfolio, on a machine with a load of 130 to 340 and stolen time,
31% of the samples were in system calls that change the address space. Each interrupts every core that runs the process, and waits for those that the hypervisor has paused.

| Option | Result |
|---|---|
| `M_TOP_PAD`, so that a thread's heap does not grow by one `mprotect` per allocation | **Wrong first guess.** `mprotect` fell from 20% to 2% of the samples, but the `madvise` at each thread's end rose from 3 to 16%. At a load of 18 it gained nothing: `diff` took 1.3 and 1.8 s against 1.5 and 1.4 |
| One pool for the process | Not built. A thread inherits its creator's priority, signal mask and network namespace, and some processes must have one thread when they fork |
| **A pool for the duration of a scope** | Chosen. `run_in_parallel` started and ended its threads on every call, and the portfolio calls it three times for each slice. Each new thread also made a new zstd context |

`lomond portfolio` on that twentieth, alternately, at a load of about 300 on 32 cores, with equal output:

| | Time, s | CPU seconds in the kernel |
|---|---|---|
| Before | 5.3, 4.9, 3.2 | 8.1, 6.9, 4.7 |
| After | 2.6, 1.9, 2.4 | 1.7, 1.5, 1.6 |

`diff` of all strategies did not change: 1.2 to 1.5 s and 14 to 15 CPU seconds.

## Not built

About half of those 14 CPU seconds scan the streams, which extrapolates to 5 s of 32 cores for a full night whose sessions all end together. Scanning while they run would hide that, but
[reading a running journal's files](firm-portfolio.md#when-it-runs) cost six times the work, and following 900 streams would load the replicas, which set the pace. On 131 machines the sessions end apart, and the last verdict came 3.5 s after the last seal.
