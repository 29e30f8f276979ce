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

## Evidence

`tests/simulation/venue` compares the venue with a naive matcher that shares no code, on dense tapes with many ties, on
generated tapes and on the two real ones, with random batching, slice sizes and checkpoints. It catches the three planted fill bugs.
