# Why the event loop is not Boost.Asio

`EventLoop` is a small level-triggered epoll loop. The project already depends on Boost, so Asio could replace it. The loop
was written first, and this comparison was made afterwards.

## Measurement

`bench/io_event_loop.cpp` is in the parent of the commit that added this entry. One thread exchanges 64-byte messages over 1 or 32
Unix socket pairs. Asio 1.81 uses `async_read_some` and a concurrency hint of 1. Both reply with a plain `send`. The machine was
a shared VM with 2 AMD EPYC cores, so the counts are more reliable than the times. System calls are from `strace -c`. Instructions
are from Callgrind, as the difference between 13,200 and 3,200 round trips. Times are from three alternating runs of 200,000.

| Per round trip | System calls | User instructions | User time, us | User and kernel time, us |
|---|---|---|---|---|
| `EventLoop`, 1 pair | 6 | 476 | 0.7, 0.6, 0.8 | 7.1, 7.2, 7.8 |
| Asio, 1 pair | 8 | 1,980 | 1.1, 1.2, 1.3 | 7.9, 6.5, 8.1 |
| `EventLoop`, 32 pairs | 4.1 | 160 | 0.4, 0.4, 0.4 | 7.1, 6.0, 4.7 |
| Asio, 32 pairs | 6.1 | 1,631 | 1.1, 0.8, 1.1 | 7.9, 6.0, 7.6 |

Asio tries each read as soon as it is requested. The reply has not arrived by then, so half its reads fail.

The first instruction count of `EventLoop` did not grow with the round trips, because the loop did not run under Valgrind
with `epoll_pwait2`. For that count only, a preloaded library replaces the call by `epoll_wait`.

## Decision

Keep `EventLoop`. It saves two system calls and 1,500 instructions per round trip. The kernel dominates, though: the difference
in total time is within the noise, and Asio was faster in one of the six comparisons. Speed alone would not justify writing the
loop, but a replacement would change every connection and timer for no gain. Asio's `async_wait` and its io_uring backend were
not measured.
