# A full night with predictors

## Problem

[Predictors](predicted-orders.md) remove the commit from a step, and no full night had run with them. 5% of one took 45 s on 131 one-core machines, although 90% of its verdicts were there after 16 s.

**The question for separate machines:** what limits a full night, with its kills, once each wide strategy has machines of its own? Short runs hide it, because predictors then start without a checkpoint and every page is touched for the first time.
