# A halt's headline lost the exception, and its command did not reproduce it

**Found by.** The tester of the report, a model.

**How it showed.** An exception whose message had an indented line was summarized by the message's last line. A strategy with a symbol that the tape lacks got a
"Reproduce" command that printed "All outputs match".

**Cause.** The program and the page each took the text after the last indented line for the exception. The page took every halt before the first event for a
failed constructor.

**Fix.** The exception is the first unindented line after the last traceback's heading. Only the program finds it now, and passes it to the page. `run.bin`
records whether a rejection came from the constructor, and only such a rejection gets the command.

**Test.** `tests/integration/parity/test_halt_headlines.py`.

**Follow-up.** The tester of the report's fixes, a model, put a chain's separator, and a whole traceback, in the message. The whole separator line must now
match, and a quoted traceback is indented.
