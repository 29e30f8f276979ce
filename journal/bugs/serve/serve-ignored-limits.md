# `serve` ignored `[limits]`

**Found by.** The tester of outside clients, a model.

**How it showed.** A client reached a position of 5,000 against `max_peak_position = 100`, and the run passed with status 0.

**Cause.** Limits were stored only in each strategy's entry, and `serve` drops the strategies. It evaluated its sessions with empty limits.

**Fix.** `run.bin` also stores the spec's top-level limits, and each outside session is checked against them like a `live` session. Refusing the table would
have broken specs that are used for both `run` and `serve`.

**Test.** `tests/conformance/test_served_limits.py`.

**Follow-up.** The tester of the venue's fixes, a model, found that an order beyond `max_peak_open_orders` had the time of the preceding report. It now has its
arrival time.
