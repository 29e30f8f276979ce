# Simultaneous launchers shared a launch number

**Found by** a model, from the code.

**Symptom.** Two commands that resume one run from copies of its directory could both start the same launch, each with its own plan and first configuration.

**Cause.** Both read the same last number before either invited a machine, and a machine took the second invitation for a repetition of the first.

**Fix.** A plan has a random number of its launcher. A machine refuses another launcher's invitation to the launch that it has joined, and that command ends with status 3.
If each is first on some machine, both end, and the next command resumes the run.

**Test.** `test_simultaneous_resumes_do_not_share_a_launch`.
