# The manual did not say that a Replace after `Q` ends the opening hold

Found by the tester of outside clients, a model. The behaviour is unchanged.

- **Symptom.** A held day order that was replaced between system event `Q` and its opening cross traded at once. The manual said that a held order can be changed, and trades only in its cross.
- **Cause.** A Replace is a new order with a new arrival time, and only an order that arrives before `Q` is held. The naive venue of the tests has the same rule. The manual left it implicit.
- **Decision.** The manual states the rule. Keeping the hold would let a Replace join a cross that an Enter at the same time cannot join. It would also be a new version
  of the matching rules, with which no stopped run resumes.
- **Test.** `test_replace_of_a_held_order_is_held_only_before_the_open`.
