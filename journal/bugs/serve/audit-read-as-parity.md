# `serve` called a client with random quantities `identical`

**Cause.** `serve` audits only the venue, but it shared the table and the page of `run`: "1 strategy: 1 identical".

**Fix.** Both now say "venue audit" and "passed", and state that a client's code and market data are not checked. `summary.json` keeps `live_vs_audit.verdict`, which programs read.

**Test.** `test_passed_audit_does_not_read_as_a_parity_verdict`.
