# Private overlays

## Problem

300 strategies trade against one recorded day. The tape cannot react to them, and a verdict on one must not depend on the others.

## Options

| Option | Cost | Result |
|---|---|---|
| All strategies in one book | Sessions must advance in lockstep (45 h by arithmetic), and one defective strategy changes all 300 verdicts | Rejected |
| A full book per session | 12 G updates x 50-100 ns x 3 paths = 1,800-3,600 core-seconds | Kept as the test oracle |
| One shared immutable book, and per session only its orders and consumed counts | A few orders per instrument | Chosen |

An overlay is small enough to travel with each match request, which is why engines need no session state (`order-loop.md`).
The price is no market impact, which the README states.

## Decisions

- **No per-order queue counter.** An order is at the front when its (price, arrival time) beats that of the head of the best
  level. The book records that threshold per event, so a resting order needs no work while the queue ahead drains.
- **A refused replace cancels the order.** With a reject, a strategy that has already sent a cancel for the replacement's token
  would leave the old order live without knowing it. Cboe and NYSE treat a throttled replace the same way.
- **Static checks never depend on whether an order is live.** The gateway learns that only once per round of requests, so it
  would vary with batching. A replace of a dead order therefore still uses a throttle token.
- **A strategy may trade only the symbols that it receives.** A `sim` host builds only subscribed books. Without this rule an
  order for another symbol would meet a real book on `live` and none on `sim`.

## Cost

`bench/venue_exchange.cpp` runs a two-sided quoter with one message per exchange. CPU time of three runs, on 2 heavily
loaded AMD EPYC cores:

| Instruments | ns per exchange | Checkpoint at midday |
|---|---|---|
| 1 | 431, 440, 430 | 93 bytes |
| 500 | 1,753, 1,766, 1,567 | 29,984 bytes |

No step of an exchange visits all instruments, except at the end of a slice. The second row has 19 times as many fills
and moves between 500 books; the profile of both rows together is dominated by reads of the image.

The price is that a request is linear in the session's open orders in that instrument. Thousands of open orders in one
instrument would justify caching overlays in engines. That case is not measured.

## Wrong guesses

- **Send a request for every non-empty overlay when a slice begins.** A consumed count must follow its tape order through
  replaces, and the new slice's image cannot show a replace in the old one. So overlays with consumed counts get a
  request when a slice *ends*, and only those with resting orders get one when a slice begins.
- **Identify a consumed order by its slot in the book.** Slots differ after an engine restores a snapshot. The tape key
  of the add does not.
- **Use the target time as the overlay's position in the tape.** A slice boundary can split one timestamp, so the time
  does not say which of its messages were applied. The position is an event count within the slice.

## Evidence

`tests/simulation/venue` compares the venue with a naive matcher that shares no code, on dense tapes with many ties, on
generated tapes and on the two real ones, with random batching, slice sizes and checkpoints. It catches the three planted fill bugs.
