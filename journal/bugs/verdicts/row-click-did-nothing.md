# A click on a row of the report could leave another strategy's view open

Found by a reading of the code, by a model.

- **Symptom.** After an arrow key had been held, a click on one row did nothing. It was reproduced in Chromium with 800 key events.
- **Cause.** A click relied on the `hashchange` event. Browsers ignore history changes above a rate, so the address could still name the clicked row while
  another one was shown. A second click on the row that is shown was harmless.
- **Fix.** A click without a modifier key shows its row at once.
- **Test.** `test_click_opens_the_row_of_a_stale_address`.
