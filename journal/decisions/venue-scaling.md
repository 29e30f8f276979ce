# Deep queues, many orders and the cost of an exchange

All figures are CPU time on a loaded 2-core virtual machine, where one program varied by up to 2x between runs.

## What grew faster than the work

`bench/context_methods.py` runs a probe with 1,000 and 10,000 open orders and tape orders at one price. The table has nanoseconds per
call or order: one run of a2904a6 (g++) and the range of three runs now (clang). A round trip includes matching and its reports.

| Method | a2904a6, 1,000 | 10,000 | C++, 1,000 | 10,000 | Python, 1,000 | 10,000 |
|---|---|---|---|---|---|---|
| round trip: submit | 4,591 | 18,372 | 3,992-4,740 | 4,718-4,991 | 6,365-6,823 | 4,058-6,897 |
| round trip: modify | 5,919 | 28,942 | 3,514-4,378 | 4,808-5,564 | 5,622-5,815 | 4,205-7,345 |
| round trip: cancel | 4,311 | 15,613 | 2,871-3,656 | 4,161-4,866 | 4,275-5,019 | 3,052-6,518 |
| round trip: submit all | 1,780 | 1,509 | 1,758-2,120 | 2,778-2,924 | 3,193-3,647 | 2,217-4,049 |
| round trip: cancel all | 1,525 | 3,759 | 1,211-1,287 | 2,006-2,239 | 1,742-1,932 | 1,329-2,491 |
| round trip: take | 13,933 | 274,174 | 3,168-3,780 | 3,725-3,886 | 5,358-5,687 | 3,487-6,422 |
| `get_time` | 5 | 3 | 5-5 | 3-4 | 376-477 | 212-417 |
| `get_instrument_id` | 20 | 22 | 24-27 | 23-27 | 374-446 | 224-457 |
| `get_instrument_count` | 4 | 4 | 4-5 | 4-6 | 385-487 | 193-409 |
| `get_symbol` | 6 | 6 | 6-7 | 5-6 | 492-510 | 245-509 |
| `subscribe_book` | 7 | 6 | 6-7 | 6-6 | 416-442 | 218-455 |
| `subscribe_trades` | 6 | 6 | 7-7 | 6-7 | 428-510 | 211-439 |
| `get_best_bid` | 6 | 5 | 6-8 | 5-6 | 811-943 | 435-829 |
| `get_best_ask` | 6 | 6 | 6-6 | 6-6 | 801-875 | 451-821 |
| `get_book` | 191 | 218 | 268-270 | 283-299 | 4,276-4,353 | 2,810-4,535 |
| `get_quantity_ahead` | 4,523 | 45,721 | 65-130 | 242-277 | 608-719 | 574-649 |
| `get_order` | 39 | 32 | 9-11 | 46-47 | 705-800 | 637-1,068 |
| `get_open_orders` | 29 | 102 | 23-29 | 83-93 | 433-445 | 470-848 |
| `get_open_orders(0)` | 11 | 25 | 8-14 | 11-20 | 424-427 | 320-746 |
| `get_position` | 7 | 4 | 6-8 | 4-6 | 422-495 | 232-475 |
| `get_cash` | 4 | 4 | 4-6 | 2-10 | 380-407 | 212-398 |
| `get_profit` | 136 | 1,015 | 5-5 | 3-4 | 389-397 | 230-467 |
| `draw_random` | 5 | 4 | 5-6 | 3-4 | 399-508 | 238-420 |
| `submit_order` | 130 | 132 | 98-123 | 229-313 | 1,068-1,284 | 557-1,344 |
| `modify_order` | 156 | 438 | 134-137 | 522-646 | 946-1,090 | 636-1,458 |
| `reduce_order` | 268 | 167 | 375-478 | 257-283 | 945-1,102 | 419-1,063 |
| `cancel_order` | 84 | 331 | 36-52 | 525-654 | 515-641 | 616-1,274 |
| `cancel_all_orders` | 25 | 72 | 31-35 | 90-110 | 32-38 | 68-96 |
| `set_timer` | 352 | 98 | 722-768 | 84-99 | 1,287-1,391 | 349-695 |
| `cancel_timer` | 66 | 52 | 23-36 | 72-84 | 465-633 | 323-582 |
| `record_signal` | 77 | 416 | 29-47 | 567-701 | 520-636 | 682-1,208 |
| `write_log` | 3,212 | 1,551 | 2,355-2,865 | 2,518-2,590 | 3,322-3,580 | 2,254-3,368 |

Every round trip now costs at most 1.9x as much per order at 10x the size. Several C++ calls still cost over 2x as much, at under 0.7 us. Their
work per order is constant or logarithmic. The likely causes are cache misses and the first growth of the output buffer, which hits
`set_timer` at one size and `record_signal` at the other; neither was profiled.

| Cost | Change | Rejected |
|---|---|---|
| Every request carried all open orders | `OrderStore` sends the named, expiring and front orders, and repeats the request with more if the front runs out | Keeping overlays in the engines, which ends matching as a pure function that can be resent |
| A burst searched its own orders | A round ends after 128 commands in one instrument | An index in the matcher, which every small request would pay for |
| A take walked, and each request carried, every consumed order | `ConsumedLevel` replaces the exhausted front of a level, and points past it | Capping consumed shares at the remaining shares. It needs no `reductions` section, but changes fills |
| `get_quantity_ahead` summed the level | A Fenwick tree per level | |
| `get_profit` summed the instruments | A running total | |
| Erasing an open id moved the others | Lazy deletion in the sorted vector | `std::set`: listing took 54-130 ns per order instead of 11-20 |

A session that has consumed thousands of levels with fewer than 8 orders each still carries them all.

## One exchange

`venue_exchange` gives these nanoseconds per exchange, with forecasts. Each is the best of at least three runs with g++.

| Instruments | 1 | 8 | 500 | 1, encoded | 8, encoded | 500, encoded |
|---|---|---|---|---|---|---|
| a2904a6 | 388 | 607 | 2,799 | 762 | 1,152 | 3,525 |
| New rules, and the three changes below | 463 | 734 | 1,342 | 1,052 | 1,487 | 2,084 |
| Also copying fields instead of varints | 452 | 701 | 1,130 | 707 | 979 | 1,417 |
| Also one version search per time, and no swaps of empty vectors | 431 | 721 | 1,068 | 603 | 897 | 1,303 |

- A forecast merges only the instruments that are due, by walking the top of the heap. It visited all of them.
- A due instrument without commands is served from its forecast. That cut requests per exchange from 0.93 to 0.91 with 8 instruments and from
  0.94 to 0.85 with 500. Turning it off changed CPU time by less than the noise; what it saves is messages to engines.
- A forecast follows consumed orders only if a tape replace fills. It scanned every event for them. This was not measured alone.

In process with few instruments, an exchange is 11-19% slower than before: held orders and consumed levels cost that much. Copying fields raised a request
and its result from about 220 to 500 bytes. The guess that the look-ahead needed a further index was wrong: following consumed orders is 1.3% of a
backtest of four bundled strategies, and building books is over 30%.

## Defects that the oracle found

- Seed 135 of `AgreesOnDeepQueues`: a forecast passed the end of a hold without a report, so nothing requested the instrument before its slice ended.
  An instrument that was served from a forecast is now due at the end of the slice.
- Seed 770: a forecast ended at the deadline of an order that it had already filled, which made `next_report_time` early.

8,000 seeds then passed. The deep-queue test caught three of four planted faults. The fourth, a wrong count after a partial cancel in a consumed level, has
its own scenario.

## The path of a live step

These are CPU seconds from `perf record` of 0.5% of the reference night on 3 cores of a loaded machine, with 294,000 exchanges. Each column is one run.
The changes landed together, so each row has the symbols that its change affects.

| Change | Symbols | Before | After |
|---|---|---|---|
| Requests share messages to one engine ([engine-routing.md](engine-routing.md)) | The gateway's kernel time | 5.2 | 3.3 |
| The same | The engines' `epoll`, `send` and `recv` | 2.9 | 0.8 |
| Its price, at the first constants | The engines' user time | 5.8 | 6.4 |
| The worker blocks in `recv`, without an event loop | Its `epoll`, `recv`, `run_once` and their wrappers | 2.8 | 2.1 |
| A send schedules its flush in an intrusive list; OUCH is encoded in place, with hexadecimal tables | The gateway's user time | 3.6 | 3.0 |

What remains is mostly the worker's and the gateway's `send`, at about 7 us each on loopback, and their `recv`. That is the floor for one TCP session per strategy.
One connection per host would remove it, but the sessions would no longer be standard SoupBinTCP.

**The library was not halved.** It takes about 5.5 us per step in a `sim` worker, against 0.6 to 0.9 us per exchange in `venue_exchange`, and no function has
much more than a sixth of it. Its time is first touches of cache lines after a context switch.

| Attempt | Result |
|---|---|
| Search the dense keys instead of the events, scan a block without branches, and skip the queue's front if the executed order is ahead | Book searches in `sim` fell by about 5% against unchanged code. In `venue_exchange`, `find_version` fell by 30% and the misses moved to the next reader of the event. Kept |
| The program's code on huge pages, with `MADV_COLLAPSE` | Workers' CPU time fell by 2 to 5%, and the gateway's by 3 to 12%, in three alternating pairs. Not adopted: it needs an address aligned to 2 MiB, which takes 9 bits from the randomization |
| Heaps on huge pages, with `glibc.malloc.hugetlb=1` | 1 to 10% slower in two pairs |

A burst no longer needs its own gateway. A gateway reads 16 KiB, routes 512 commands or encodes 256 reports at a time, and an engine polls after each 8 KiB of a burst's requests.
The effect on other sessions' latency was not measured alone.
