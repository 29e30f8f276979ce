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
