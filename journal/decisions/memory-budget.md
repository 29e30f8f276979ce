# One memory budget for a machine

## Problem

One strategy on all 2,000 instruments with 2 M live orders, beside nine small ones, took 6 GB on a worker with the budgets of a 4 GB machine. A slice of all instruments has about 170 MB, because it holds every live order.
Each cache had its own limit, none followed a cgroup, and a host's main window had six slices whatever their size.

## Options

| Option | Decision |
|---|---|
| Each cache grows while `MemAvailable` allows | Not built. The first cache would take the memory that strategies need later, and a ring does not return pages |
| A counter of all caches in the machine's shared node table | Not built, for the first of those reasons |
| **Fixed shares of the machine's or cgroup's memory, in one table** | Chosen |

A cache always holds what its readers need at once, so a budget never stops a run. A window shrinks to two slices at the least.

## Each step

The peak proportional set size of all processes on that worker, in MiB, with hosts' budgets as on a 4 GiB machine. Each row is one run.

| Step | Peak |
|---|---|
| Windows shrink to three quarters of 819 MiB. The gateway's new copy still follows the physical memory. 24 M messages | 7,884 |
| All caches follow one budget, of which a host has 410 MiB. 48 M messages | 4,804 |
| A trailing window opens only if four more slices would fit | 2,749 |

**Wrong guess:** that slices were all that mattered. When the wide strategy moved to a trailing window, the main window kept building its instruments so that it could return. Each of the three
hosts then had those books twice. On a small machine that strategy now holds back the others of its host instead.

## Several runs, and a machine that runs short

| Question | Options | Choice |
|---|---|---|
| How do runs share a machine? | A share per run; a share per host | Per host, of all runs. It also covers the hosts that handovers add, for which the shares of three did not suffice. The agent writes the share to the node table, and windows and engine copies read it for each slice. A ring returns its last pages once its share has fallen |
| What shows a shortage? | The kernel's pressure stalls; available memory | Available memory of the machine and its cgroups. Without swap, stalls begin only shortly before the kill |
| What moves? | One session; a host | The largest host that fits. Most of the memory is a host's books and slices, which one session's departure does not free |
| Where to? | The least loaded machine; the one with most memory | The latter, and only if twice the reserve remains, so that a host that is too large everywhere stays where it is |

No run was timed with and without these changes.

## On a real machine

The workload above, with 48 M messages, ran once at 2a54d005 on a virtual machine with one core and 3,984 MiB. It had the three hosts and the gateway, and a machine with 8 cores had all other roles.
The run took 238 s, and all ten verdicts were `environment`, as expected. Sampled each second, anonymous and shared memory peaked at 2,278 MiB, at least 1,431 MiB stayed available, and the kernel killed nothing.
Memory was thus never low, so shedding has run only in the simulation and with an imitated cgroup.

## Not built

- Books are outside the budget. Four builders of all instruments take about 250 MiB each at this depth.
- A publisher's cache keeps the size of its start.
- A host is not split, and a finished one keeps its memory until the run ends. A local run only has the fixed shares.
- A handover needs the source to survive until the successor has caught up. If the kernel kills it sooner, it restarts, and moves by force after five kills.
