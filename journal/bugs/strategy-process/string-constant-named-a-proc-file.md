# A string constant that named a file of /proc rejected its strategy

**Found by** chance, in a test of the second construction: a strategy with `exec(` had test modules in its `PYTHONPATH`, and one of them spells `/proc/self/ns/net`.
The scan for pickles reads the start of each file that a constant names. That read failed, and the strategy was rejected with only `OSError: [Errno 22] Invalid argument`.

**Fix.** The scan skips files of size 0, which those of `/proc` are.

**Test.** `test_string_constant_may_name_a_file_whose_read_fails`. It failed before.
