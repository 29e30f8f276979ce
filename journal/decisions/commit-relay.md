Superseded by [rounds.md](rounds.md).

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

Until f2be82f, workers reached the relay over a sequenced-packet socket. The guess was that shared memory would save two system calls
but not the wake-up. The relay runs the same `StreamWriter` as a direct client,
so fencing and the quorum rule are unchanged. Reads and checkpoints stay direct, because they are rare.

One relay thread per host was as fast as two (26.6 s against 27.1 s, one run each) and used 8 s less CPU.

## Mailboxes, rounds and pacing

A mailbox does save a wake-up: only the slowest sessions signal the relay, and the others' records travel with theirs. The relay also
holds the reply of a session that is more than half a window ahead of the slowest, so that 300 sessions no longer start together on each
new slice. These are single runs at 3% of the night, with about 70 stolen core-seconds each.

| Design | Seconds | CPU seconds of the live and sim hosts |
|---|---|---|
| Mailboxes, every request signals, no pacing | 28.5 | 35 |
| With pacing | 27.0 | 36 |
| With pacing and rounds | 27.8 | 30 |

**Alone, none of this gained time.** The guess that the relay's thread was the bottleneck was wrong. Pacing stays because it separates the
slowest sessions from the rest by several slices, which is how the host selects them for the reserved gateway
([core-layout.md](core-layout.md)). Deferring the records that nobody waits for by 8 ms saved 2% of the flushes and no time (15.7 s
both ways).

A session's position is its first retained slice plus a fraction, not its time. With long delays, the session with the earliest time can
wait for a slice that a later session's venue still holds back, and holding that one's reply would deadlock.
