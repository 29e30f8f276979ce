# Merging and delivering feed events

## Problem

A night delivers 47 G feed events over its paths. At 4% of the night that took 168 of 470 CPU seconds. In the delivery loop, a
third of the samples waited for the next key of an instrument's array, and a fifth were in the loser tree.

## Options

`adapters_delivery` gives ns per event. The four programs ran at the same time on one core, because separate runs on that shared
machine differed by a factor of 1.7.

| Design | 1 instrument | 4 | 20 | 160 | 2,000 |
|---|---|---|---|---|---|
| A loser tree, and a call per layer (ab618fd) | 48 | 54 | 61 | 81 | 169 |
| **Radix-sorted batches of 1,024, and one inlined loop** | **42** | **47** | **49** | **52** | **75** |
| The same without a prefetch during delivery | 42 | 47 | 51 | 58 | 123 |
| The same with batches of 48 | 39 | 50 | 53 | 58 | 122 |

The first column shows the inlined loop alone, together with valuing positions only when a book gains or loses a side. The rest of
the gain is the sort: gathering a batch has independent loads, so its cache misses overlap.

## Wrong guesses

- **Store forwarding and calls are most of the 48 ns.** Removing them gained 6 ns. The digest and the loss draw are about 45% of what
  remains in the loop. Both define stored bytes, so they stay.
- **The hypervisor disables speculative store bypass.** A microbenchmark showed that it does not.

A sort would silently repair an instrument's array whose keys decrease, and hide the defect that caused it. The merger sorts by each
array's running maximum, so the session still halts at the late event.

## Huge pages for the ring

Each of 1,100 workers has its own page tables for the ring, and in a virtual machine a TLB miss walks two sets of them. A pointer chase
through 512 MiB of shared memory took 382 and 400 ns per step, and 252 and 271 ns with huge pages. Independent loads gained nothing.

Default kernels ignore `MADV_HUGEPAGE` on shared memory, but obey `MADV_COLLAPSE` from Linux 6.1 on. Every process must also map the ring
at a multiple of 2 MiB. Single runs of 4% of the night on a quiet host:

| Build | Workers' CPU seconds | Machine's CPU seconds | Run, s |
|---|---|---|---|
| Small pages, two runs | 183 in the second | 348, 342 | 16.8, 16.1 |
| **Huge pages for the ring** (08a57a2) | 171 | 328 | 15.9 |
| Also for every heap (`glibc.malloc.hugetlb=1`) | 168 | 320 | 14.6 |
| The ring's, with `-march=x86-64-v3` | | 321 | 14.7 |
| The ring's, with clang 19 | | 337 | 16.7 |

Equal builds later took 14.3 s, so only the CPU times mean anything. The last three rows are within 3% of the second and were not kept.

## The second design

At 25c739a an event still cost 57 to 70 ns in a night, 19% of the machine. Under load, the virtual cores here run at 2.4 GHz and issue at most 3.6
instructions per cycle, so an event of about 250 instructions cannot be much cheaper. The work had to go, not only its cache misses.

| Part | Now |
|---|---|
| Order | A host with at least 32 sessions sorts each slice once and stores every event's *rank*. A worker marks its ranks in a bitmap, and an event's index is the number of bits below its own. Other readers, and subscribers of less than 1 in 192 events, sort a dense array of keys |
| Loop | One loop times, digests and delivers up to 64 events. Reports, timers, snapshots and marks are checked between such *runs* |
| Valuation | An add, cancel or replace that moves no best price only updates two quantities |
| Digest | Rule 2: four carry-less multiplications, and a chain of 5 cycles instead of 13 |

Each change alone, as the cost of removing it from the final code. `adapters_delivery` gives ns per event, with the strategy's 3 ns. All programs ran at the same
time on one core of a saturated machine. A cell has the medians on two such cores.

| Build | 20 instruments | 160 | 2,000 |
|---|---|---|---|
| The first design, with huge pages | 40, 50 | 46, 47 | 76, 85 |
| **The second** | **26, 30** | **29, 30** | **36, 37** |
| Without ranks | 33, 38 | 40, 38 | 44, 45 |
| Without the shortcut in the valuation, whose general path is no longer inlined | 37, 39 | 37, 40 | 36, 36 |
| With digest rule 1 | 29, 34 | 33, 33 | 37, 38 |
| Without any loss, as a bound for other draws | 25, 28 | 27, 27 | 37, 35 |

In profiles of 0.5% of a night on three loaded cores, the replays' merging, delivery and `on_book_update` took 57 ns per event at 25c739a, 44 ns at 683faff and
28 ns at 2e27996. An unchanged function was 15% faster in the last profile, which makes that 33 ns. A `live` worker, whose caches are cold after each commit, still takes about 35.

### Tried and not kept

| Option | Result |
|---|---|
| Three short loops for times, callbacks and the digest (b683cac) | With rule 1 and no shortcut it gained nothing below 2,000 instruments. In one loop, the digest fills the stalls of the callback |
| Branch-free pairwise merges in a tree balanced by size (b3adb91) | 4 ns per level, against 10 ns for the whole radix sort: 28, 34, 50 and 73 ns against 30, 29, 36 and 54 on 4 to 2,000 instruments |
| Gathering eight keys at a time | No gain |
| Copying the quote with one store, so that a strategy's load of both prices is forwarded | Half the samples of `on_book_update` were on that load with three loops. With one loop it gained 0 to 2 ns, and was removed |
| Non-temporal prefetches; a distance of 64; batches of 512 | 2 to 4% slower; no change; no change |
| Drawing the interval between losses | Not built. It could gain 2 ns, and would change the results of every spec with `feed_loss` |
| A hash of each event that the host computes once | Not built. The digest would no longer prove what the worker read |

Ranks were first rejected on an estimate of 4 ns, since a sort remains for the other readers. The baseline's profile then showed that the other changes
had gained only 1.3x.

### A separate digest loop

The one loop kept its state in memory, because any callback could change it or throw, and had about 105 instructions. The callbacks' loop now keeps it in registers and only stores the delivery times. A second loop digests the consumed
events, with two 256-bit carry-less multiplications where the processor has them. Three programs ran `adapters_delivery` at the same time on one core; a cell is the median of three, in ns per event.

| Build | 4 instruments | 20 | 160 | 2,000 |
|---|---|---|---|---|
| One loop | 21.6 | 22.7 | 23.9 | 36.3 |
| Two loops, with 512-bit multiplications | 17.4 | 19.9 | 24.4 | 44.8 |
| **Two loops, with 256-bit multiplications** | **18.7** | **18.8** | **23.1** | **44.2** |

Another such run, with 512 bits, had 4, 8 and 2% less for the first three columns, and 11% more for the last. So the night's typical subscriptions gain, and a subscriber of the whole tape, whose loads no longer overlap the digest, loses.
With 128-bit multiplications the two loops took as long as the one in a night. Of the callbacks' loop, a third is now the mispredicted branch on a new best price, and a fifth waits for memory. A lazy valuation would remove
that branch, but the strategy's own test of the prices would then be mispredicted instead.

### Earlier rules

The loop knows no earlier rule. A reader converts the events of normalization 1 (`converted_slices.cpp`), repeats that version's rare callbacks
(`stored_session_runner.h`), and computes digest 1 itself (`recorded_session.cpp`). It reads such a session one input at a time, which is slower.
