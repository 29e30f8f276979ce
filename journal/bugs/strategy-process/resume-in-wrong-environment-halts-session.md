# A resume in the wrong environment halted a session for good

**Found by** the tester of the operator's tools, a model.

**Symptom.** A stopped run was resumed once without `PYTHONPATH`. A strategy with saved events was sealed as halted at event 0, and no later command could finish it.

**Cause.** The resuming command's check of the constructors replaced the stored result, and a rejected strategy halts at its start.

**Fix.** A resume is refused with status 2, and changes nothing, if a strategy that loaded at the start no longer does.

**Cost.** The other strategies of that run also wait until it loads again.

**Test.** `test_resume_in_which_a_strategy_does_not_load_is_refused`.
