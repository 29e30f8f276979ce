# A Replace after `Q` ended the opening hold

**Found by** the tester of outside clients, a model.

**Symptom.** A held day order that was replaced between system event `Q` and its opening cross traded at once, at another price than the cross.

**Cause.** The hold depended only on the arrival time, and a Replace has a new one. The naive venue of the tests had the same rule, so the oracle test agreed.

**First decision, which was wrong.** The manual stated the rule and the behaviour stayed, because a Replace could otherwise join a cross that an Enter at the same time cannot join, and because a new
matching version stops runs from resuming. But a strategy cannot know whether its Replace arrives just before or just after `Q`, so a few microseconds of delay decided between two prices.

**Fix.** A day order that replaces a held order is held. Modify and Cancel already kept the hold, and so did a Replace before the closing cross. This is version 5 of the matching rules.

**Tests.** `test_replace_of_a_held_order_keeps_its_hold_until_the_cross` replaces the test of the former rule. The oracle test covers the other cases with the corrected naive venue.
