# Other shapes of the night

No run here used predictors or had a wrong verdict.

## Which shape is worst

`bench/night.py --scale 0.02 --seed 4612 --no-kills --shape SHAPE` on a quiet VM with 32 AMD EPYC cores. The two commits alternated. Times are seconds to the last verdict.

| Shape | c61c2e72 | d2abbd99 | Its mean over the reference's | Commits, over the reference's | The busiest `live` session's commits |
|---|---|---|---|---|---|
| Reference | 10.2, 10.1, 9.9 | 9.9, 11.0, 10.5 | | 1.53 M | 9,906 |
| `news` | 15.8, 15.9, 14.9 | 14.8, 15.6, 15.3 | 1.46 | 1.54 | 18,734 |
| `baskets` | 6.7, 6.4, 6.6 | 6.3, 6.4, 6.1 | 0.60 | 0.20 | 5,996 |
| `fast_timers` | 10.3, 10.5, 10.2 | 10.7, 9.8, 9.6 | 0.96 | 1.02 | 9,906 |
| `all_instruments` | 13.0, 11.7, 11.8 | 12.4, 11.9, 13.4 | **1.20** | 1.02 | 12,157 |

`news` is longer because it has more steps, and `baskets` follows its busiest session. Only `all_instruments` had a wait that its work does not explain: the strategy `everything` waited 200 to 240 us for the gateway in each step, or 2.4 to 2.9 s.

## The local venue was given up for nothing

A `live` session with over 2,000 messages per step dropped its local venue, so that its host could omit the book index ([feed-cost](../decisions/feed-cost.md)). But a host omits it only if no session of the window needs it.
Each step of `everything` thus waited for the gateway, and for an engine behind it, before its commit could start. Since c0a847bc such a session only waives the index, and keeps its venue until the first slice without one.

`--scale 0.02 --seed 4614 --no-kills --strategies 20 --engines 4 --shape all_instruments`, alternately on a VM with 8 cores:

| Build | Last verdict, s | Wait for the gateway, us per step | CPU seconds |
|---|---|---|---|
| d2abbd99 | 7.0, 6.9, 6.5 | 116, 114, 109 | 35, 34, 33 |
| With this change alone | **5.9, 5.7, 6.3** | 35, 25, 25 | 31, 29, 30 |

The whole mix on 32 cores was not timed again. With 100 strategies, the export hashes of this shape and of the reference equal those of c61c2e72.

**Not built:** that session also computes for 105 us per step, since it has 1,300 events in each. Its commits, 12,157 of about 500 us, remain its largest cost.
