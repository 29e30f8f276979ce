# Ranking `environment` verdicts

## Problem

With realistic delays on `live`, 298 of 300 strategies got `environment`. They were ranked by the peak position difference, which mostly measures
size: four race defects came 4th, 10th, 14th and 53rd.

## Options

| Option | Outcome |
|---|---|
| The position difference divided by `sim`'s peak | Not built. Two correct sessions with one cap wander independently, so they already differ by up to twice the cap |
| Normalize against the night's other strategies | Not built. A strategy's score would depend on which others run |
| Ratios of `live` to `sim` in the quantities that race defects change | Chosen; `docs/reference/verdicts.md` lists them |
| Subtract all of the previous night's score | Not built. A defect would vanish on its second night, so a third remains |

## Measurements

`bench/ranking.py` runs six defective strategies among 54 correct ones, with order sizes from 3 to 2,000 shares. These are the ranks of the six.
One author wrote both the strategies and the ranking. The weights were adjusted once on seed 1, and not after seeds 2 and 3.

| Seed | Peak position difference | Deviation | Deviation, after a night without the defects |
|---|---|---|---|
| 1, first weights | 3, 15, 32, 39, 43, 47 | 1, 3, 4, 16, 23, 25 | 1, 2, 13, 16, 23, 24 |
| 1 | The same | 1, 2, 8, 9, 15, 25 | Not run |
| 2 | 1, 4, 8, 10, 28, 46 | 1, 4, 13, 29, 39, 44 | 1, 3, 9, 25, 28, 41 |
| 3 | 1, 5, 7, 17, 20, 43 | 1, 2, 3, 4, 12, 39 | 1, 2, 3, 4, 10, 22 |

On the two new seeds, six of twelve defects are among the first four, against three. On seed 2 alone the old order is better.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| With delays of 1 ns, `sim` has no races | It had a third to a half as many fills that crossed a cancel as `live`. A defect then distorts both sessions: one strategy stalled within the first second of trading in both | No comparison can rank that. `check_position` finds an ignored fill on either path |
| A confined position has a cap, so a small excess is a defect | Correct hedgers are confined too, and peak about 1.5 times higher under delay. They took five of the first ten ranks | The excess counts triple only if `sim`'s typical position is near its peak |
| A strategy that ends flat in `sim` closes its positions | Two quoters did so by chance | The final position is measured against the typical one |

## Blind test

A model that had not seen the ranking's code, benchmark, documentation or this entry wrote five Python strategies, each with an optional race defect.
Two nights ran at bde5c00, on different tapes of 400,000 messages and 20 instruments. Each had 40 such strategies and 260 bundled ones, of 1 to 3,000 shares.
`live` delayed orders by up to 3 ms and reports by up to 29 ms. Cells are ranks among 300 without checks, with the order size in parentheses.

| Defect | Night 1 | Night 2 with `--previous`, same strategy | New in night 2 |
|---|---|---|---|
| Forgets an order when it sends the cancel | 5 (2) | 1 | 5 (100) |
| Ignores a fill while a replace is pending | 1 (100) | 10 | 22 (3,000) |
| Omits orders with a pending cancel from its exposure | 41 (3,000) | 56 | 7 (2) |
| Crosses the spread before its cancel is confirmed | 3 (2) | 13 | 3 (100) |
| Resends an IOC order after 5 ms | 2 (100) | 6 | 2 (3,000) |

Eleven of 15 are among the first ten. The ranking missed the exposure defect at 3,000 shares on both nights, so it does not replace checks.

In a first attempt, the replacing quoter that was meant to be correct exceeded its cap, because a replace restored the full order size. That was fixed and the nights
were repeated before any defect's rank was read. The second row had been 2, 10 and 41.

With `check_position` and a `check_invariant` on the cap, both nights exited with status 1. All 15 defective instances failed, each at the nanosecond at which
it had logged its first ignored fill or excess position. None of the 65 correct instances with checks failed.
