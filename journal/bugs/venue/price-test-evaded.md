# Split sells and a Modify evaded the short-sale price test

Found by the tester of the venue, a model.

- **Symptom.** With a position of 100, eleven sells of 50 traded more than 100 shares at or below the bid. A long sell that a
  Modify made short traded there too.
- **Cause.** The test ran on arrival, against the position alone. Every resting order then counted as displayed above the bid.
- **Fix.** An order records whether it was above the bid. Any other is tested again at each fill, against the position at that
  time. A Modify that adds shares or changes the side repeats the test. Subtracting the other open sells on arrival was rejected,
  because it misses orders that were held or entered in a halt.
- **Cost.** Version 4 of the matching rules, and version 5 of the recovery state. A held short sale earns the exemption only with
  its first fill above the bid.
- **Test.** `SplitSellsTradeOnlyThePositionAtOrBelowTheBid` and `ModifyToAShortSaleRepeatsThePriceTest`.
