# Checks inside strategies

A strategy that mishandles a race is deterministic, so it gets `environment` like every correct one. Limits find some such defects, but also fail correct strategies.

| Where a failure is stored | Outcome |
|---|---|
| Only in the session's last entry | Lost for a session that never ends, and not compared by a replay. Not built |
| Every failure as an output | A wrong position stays wrong, so the flood limit would halt the session. Not built |
| **The first as an output, and counts in the checkpointed state** | Chosen. Recovery, replay, digests and exports needed no new code |

Passed checks are counted too, so that `--previous` can tell a repaired defect from a removed check. In `bench/context_methods.py` on a loaded machine, a passing
`check_position` took 6-10 ns in C++, `check_invariant` 4-6 ns and `get_position` 5-7 ns. In Python, each took 0.3-0.7 us.

The notional value uses the last fill prices, which the verdict's scan has. Marking it to the market would add work to every feed event.

## Trial

300 C++ quoters of 10 to 1,000 shares ran on 600,000 messages, with `live` delays of 50 us to 30 ms. Each checked its position and a cap of three orders' shares.
A script derived the expected event from the exported fills and the strategy's recorded belief. The checks' author wrote the defects.

| Strategies | Count | Failed | At the expected event |
|---|---|---|---|
| Correct, with 39,434 fills that crossed a cancel | 288 | 0 | |
| Ignores a fill that crosses its cancel | 3 | 3 | 3 |
| Books such a fill as the whole order | 3 | 3 | 3 |
| Sends an order again after 10 ms without an answer | 3 | 3 | 3 |
| Replaces an order without waiting for its cancel | 3 | 1 | 1 |

The other two of the last kind never exceeded their cap, so no checked condition was false. An invariant on the number of open orders is the check for that defect.
