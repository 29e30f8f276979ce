# Timeouts that follow an overload

## Problem

With 1,000 machines as processes on 32 cores, a night with default settings collapsed. At c61c2e72, the first 7 machines were excluded as silent after 9 s. Their replicas and sessions moved, which added load, and after 190 s
there had been 93 false exclusions and 58 rebuilt groups, at 16% of the tape. Twenty runs that [shared every machine](sweeps.md) failed in the same way.

A trace of 250 machines on 8 cores, with `failure_timeout = "60s"`, shows what the controller sees. The cells are the ranges over 20 s of a night, in ms.

| Measure | Median machine | 90% | 97% | Worst |
|---|---|---|---|---|
| Silence | 8 to 434 | 15 to 766 | 15 to 1,138 | 100 to 1,829 |
| The longest of its last 8 round trips | 0 to 426 | 16 to 629 | 55 to 1,036 | 74 to 1,613 |
| The agent's event delay | 0 to 9 | 5 to 107 | 9 to 158 | 46 to 593 |

The timeout is 1.5 s. The longest silence is about 100 times the event delay that a tenth of the machines have just then.

## Options

| Option | Decision |
|---|---|
| A longer default if machines share a kernel | Not built. It would not cover separate machines that other work saturates, and would slow every test with namespaces |
| The controller's clock omits its waits for a core, as in Lifeguard | Not built. The controller has a lightly loaded machine, so its own waits say little |
| A timeout for each machine from its round trips, as in TCP or a phi accrual detector | Not built. The first stall has no history, and the round trips after a partition are as long as the partition |
| **One factor from the event delays of many machines** | Built. A partition does not raise them, and a healthy cluster keeps its timeouts |

The factor is part of the configuration, so it also applies to elections, to the launcher and to a new controller. The timeouts of relays and of forwarded heartbeats follow it, because those fallbacks were what made the
controller's and the voters' connections grow. The price is that an overloaded cluster notices a lost machine after up to 12 s. [1,000 machines](../measurements/thousand-machines.md) has the results.

## Not built

- A silence that precedes the first reports of an overload still excludes a machine.
- Clusters of fewer than eight machines never raise the factor. The runs of a sweep's parts therefore start at 4.
- An excluded machine is admitted again only after it has reported the latest configuration. In one run, 33 machines took 20 s for that, probably because each round trip outlasted a version.
