# Journal connections per worker, or per host

## Problem

At `baseline` (71d1ed6) each of 1,100 workers had its own three connections. On 2% of the first workload, on 32 cores,
1.52 M commits cost 184 s of replica CPU, or 40 us per commit and replica. The slowest session's commits took 2.3 ms on a
disk that flushes in 0.17 ms. A replica made one `recv` and one `send` per commit, and each `send` woke a halted virtual CPU.

The guess before measuring was 60 us per commit for the client and all three replicas together. It was about 220 us.

## Options

| Option | Replica CPU per commit, all three, including feed and readers | Slowest session's commit |
|---|---|---|
| Per worker, 2 groups | 121 us | 2.3 ms |
| A relay thread in the host, 1 group | 50 us | 1.0-1.4 ms |

The two rows ran different strategy mixes; `night-speed.md` has the comparison on one spec.

Workers reach the relay over a sequenced-packet socket. Shared memory would save two system calls but not the wake-up, which
is the larger cost, and a socket tells the relay when a worker dies. The relay runs the same `StreamWriter` as a direct client,
so fencing and the quorum rule are unchanged. Reads and checkpoints stay direct, because they are rare.

One relay thread per host was as fast as two (26.6 s against 27.1 s, one run each) and used 8 s less CPU.
