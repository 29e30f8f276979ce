# Unknown figures were 0, and deviations omitted starting positions

**Found by.** The testers of the report and of its statements, both models.

**How it showed.** A stopped run stated 0 events, rejects and peaks for a strategy whose exports had many. The deviation's mean position contradicted
`peak_position` for a strategy with a starting position.

**Cause.** A strategy without verdicts was written from empty scans. The profile behind the deviation started every position at 0.

**Fix.** A figure of a session that was not read is `null`, and a dash in the table and the page. The profile starts from the starting positions.

**Test.** `test_totals_of_an_unevaluated_strategy_are_unknown` in `tests/integration/cluster/test_stored_results.py`, and
`test_deviation_includes_the_starting_position` in `tests/integration/parity/test_trading_differences.py`.
