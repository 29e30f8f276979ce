# A late trade changed the P&L, and a large P&L overflowed

Found by the testers of the venue and of the history, both models.

- **Symptom.** One share traded at 19:00 turned a P&L of $0 into $5,000. Six positions of a billion shares at $190,001 gave a
  wrong P&L.
- **Cause.** After the close, only quotes kept an earlier price from outside market hours; trades and crosses replaced it. The
  totals were unchecked 64-bit sums.
- **Fix.** Trades and crosses follow the rule of quotes. A spec's starting positions are limited to 2 billion shares per strategy,
  and a total beyond $450 trillion halts the session. Wider totals would have changed the strategy API.
- **Cost.** Version 4 of the valuation rules; stored sessions keep their version. Each quote has one more range check, which was
  not timed.
- **Test.** `OnlyVersion3FollowsLaterTradesAfterTheClose`, `OverflowHaltsAndKeepsTheLastProfit` and
  `test_refuses_starting_positions_whose_value_could_overflow`.
