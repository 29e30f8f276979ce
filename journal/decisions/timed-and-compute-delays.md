# Delays by time of day, and compute time

## A timed delay takes a neighbouring sample

Windows of fixed length would need a parameter, and would spread a burst over its window. A message instead takes the sample before or after its time.
Its random number selects the point between them at which the later one starts to apply. At a sample's own time it gets that sample, so an imported day's orders get their measured delays.

`time + delay` is then not monotonic, which the watermark and the barrier had assumed. They now use `find_earliest_arrival` and `find_earliest_delivery`, lower bounds over all later send times.
Making the delay itself monotonic was rejected, because it shortens measured stalls. The bound searches at most 16 intervals and then assumes the file's least delay, which costs only lookahead.

## Compute time postpones inputs without reordering them

`InputQueue` merges by arrival time as before, so barriers keep their meaning. An input's delivery time is the end of its processing, so an output still has the time of its cause.

A report is journalled before the feed that precedes it is processed, so the journal holds its arrival. `TradingReader` reads the feed of such a session to get the delivery time.
Separate queues for the feed and for reports would avoid that, but a report would then overtake the backlog, which is the effect to be simulated.

The backlog is limited to the greatest delay, 60 s, so times stay in the range that every other delay can give.

Sessions with a compute time or a timed feed delay take inputs one at a time instead of in runs.
One `lomond run` each of 30 strategies on 8 M messages, on a loaded machine, took 58 CPU seconds with log-uniform delays, 57 with timed order and feed delays from a file of 1 M rows, and 70 with a compute time of 20 µs.

## Not built

- A compute time by callback or event type, or one that is measured.
- Conflation of the feed while the strategy is behind.
