# "nothing" stood for a path that had the same fill later

**Cause.** A fill's counterpart was sought only within a second, and only if the other path's next fill had a counterpart too. An order that just misses a trade can rest for minutes.

**Fix.** Before a fill is called extra, the rest of the other session is searched for an equal fill of the same order. A side that remains empty reads "nothing at that point", since
another order can always have the same terms later.

**Test.** `test_fill_is_not_called_missing_if_its_order_fills_minutes_later`.
