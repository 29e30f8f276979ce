# A sweep failed without a cause

**Found by** the tester of the new commands, a model.

**Symptom.** With a breach of `[firm.limits]`, `lomond sweep` printed `Result: failed` below a table in which no strategy had failed. Neither `sweep.json` nor the report named the limit.

**Cause.** The totals read only the strategies' outcomes.

**Fix.** A run's first `firm_notices` entry is its `message`, which the report shows. The table ends with the first such message.

**Test.** `test_sweep_names_a_breach_of_the_limits_of_the_firm`.
