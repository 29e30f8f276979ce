# The page kept showing another strategy

**Found by** `tests/report_checks.py` on `bench/night.py --scale 0.0005 --seed 7203`.

**Symptom.** After 200 quick selections, the view stayed on an earlier strategy while the focus moved on. A held arrow key reaches that count in a list of 300 strategies.

**Cause.** The page wrote the selection to its address and read it back. Chromium ignores history changes beyond 200 in 10 s.

**Fix.** The page shows the selection directly, and then updates its address.

**Test.** `test_view_follows_a_held_arrow_key`.
