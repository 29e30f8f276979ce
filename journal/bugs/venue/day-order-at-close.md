# Day orders were mishandled at the close

Found by the tester of the venue, a model.

- **Symptom.** A message after system event `M` with the same timestamp filled a day order, and such a closing cross did not end
  it. A held order got `T` instead of `E` at the end of the tape, and a Replace cancelled it.
- **Cause.** The hold was a deadline, and deadlines follow all messages of their timestamp. The session rejected every `day`
  message after the close, without knowing its order.
- **Fix.** The hold begins at the key of `M`, in the slice that has it. The matcher decides on a Replace.
- **Cost.** Version 4 of the matching rules.
- **Test.** `CloseAppliesInTapeOrderWithinItsTimestamp` and the three tests after it in `session_venue_test.cpp`.
