# Outside clients

## Problem

A strategy's worker journals its own session and restores the gateway from it. An outside client stores only a sequence
number, so the gateway must do all of that for it: stamp arrivals, remember text tokens, resend any message after a crash,
and refuse what it cannot process.

## Decisions

Only the chosen options were built, so the others have arguments but no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| When to commit | Once, after matching: orders, stamps and reports in one record. Matching changes no shared state, so an exchange that a crash loses never happened. The next exchange overlaps the commit | Committing orders before matching: two dependent commits per acknowledgement |
| Overload rejects | The gateway marks the message like an unsupported option and the venue refuses it, so the reject is in order and a recovery reproduces it | Rejects made by the gateway: a second source of reports to merge and to recover. Only pausing the socket: nothing is explicit |
| Resending | An unnamed file of encoded messages, rebuilt from the journal. A slow reader costs a sequence number and 64 KiB | All messages in memory: 81 bytes each, unbounded. Disconnecting slow readers: breaks a client that sends a batch before it reads |
| Used tokens | 8 bytes of hash and number in memory, text on disk, at most 2^24 indexed | Forgetting old tokens: a resent order could fill twice |
| Delivery time in the stream | Venue time + 1 ns | The time of sending: unknown before the commit, and every diff would start at event 0 |
| Ctrl-C | Stops the nodes and leaves the sessions open, so the command resumes | Sealing: needs a final state for every order, and an accidental interrupt would end the day |
| Passwords | The launcher reads the files and sends keyed digests | Deriving them from the run's key: a local run has a new key after each resume |

The cost of the first and third rows is that a restarted gateway reads whole sessions. A checkpoint of the token index would bound
that; it is the next step if sessions of many millions of orders matter.

## Measurements

On 2 shared cores at a load average near 8, so only CPU time and memory are meaningful. One client sent 500,000 orders and 450,000
cancels in 10 s, in two runs:

| Figure | Result |
|---|---|
| Gateway CPU per order with its cancel | 8.1 and 6.4 us |
| Gateway peak memory, from 6 MB | 24 MB; 55 MB in the second run, in which a stall filled the queue |
| CPU to recover that session after SIGKILL | 0.73 and 1.08 s |

## What failed

- **One multicast port per engine.** The client of paritytrading/nassau (a60d6c5) ignores the session field. The first trial passed by
  luck, because it read the session with the highest sequence numbers. On the market-wide session it delivered 471 messages instead
  of 6. A served run now has one port per session, and nassau's clients trade, resume after a gateway crash, load a snapshot and
  repair the feed from sequence 1.
- **Ports that nobody accepted.** Random bytes on every port hung on the sequencer's. The sequencer, hosts and gateways had listening
  sockets that they never used; they are no longer opened.
- **A wrong guess about precedence.** The first flood test expected `a` and got only `t`: the venue checks the throttle first.
- **The verdict `strategy`.** Two clients that send different orders have equal recorded inputs, which the diff would call
  nondeterminism. Their market data is not recorded, so the verdict is `incomplete`.
- **Fuzzing.** About 12 s per parser found one defect: toml++ 3.3 has undefined behaviour on an accented letter outside a string,
  such as `é = 1`. `toml_file.cpp` works around it.

## Snapshot content that books omit

Snapshots lacked `Y`, `N`, `h` and the MPIDs of orders, because one snapshot format serves GLIMPSE, book checkpoints and
strategies that join late.

- **Keeping them in the books** would grow the 32-byte order record or add a lookup to every delete. It would also change
  stored checkpoints and the inputs of late strategies, for data that only outside clients read.
- **Following the published slices in the engine** loses the state in a restart from a checkpoint.
- **Reading the partition's journal stream on request** was chosen. It changes no stored byte and costs a parity run nothing.
  A thread does it, so the publisher never waits for the journal. The first request reads the whole day so far, which was
  not timed on a full day. If it takes over a second, the snapshot is taken again, so that re-requests still reach back to it.
