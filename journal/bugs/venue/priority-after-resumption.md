# A new order overtook older ones after trading resumed

Found by the tester of the venue, a model.

- **Symptom.** For 1 s after a pause, a new order took the shares that an older order with a better price was waiting for.
- **Cause.** Resting orders waited for a reopening cross, but new ones did not.
- **Fix.** A new order that reaches the best opposite price ends the wait, and the resting orders match first.
- **Cost.** Version 4 of the matching rules.
- **Test.** `NewMarketableOrderFollowsTheOrdersThatWaitAfterAResumption`.
