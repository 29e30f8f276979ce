# Changing to the script's directory failed where only the build exists

**Found by** the tester of the core, a model.

**Symptom.** `os.chdir(os.path.dirname(__file__))` raised `FileNotFoundError` on a cluster's hosts. After the project was renamed, `diff` of two correct runs gave `strategy` (S15, P4).

**Cause.** The overlay did not wrap `chdir`. A write beside `__file__` failed in the same way.

**Fix.** `chdir` enters the unpacked directory, `getcwd` gives the original path, and `mkdir` is mapped back like other writes. A write creates a missing directory of the build.

**Cost.** The replay of a strategy that writes beside its script recreates a renamed or deleted project directory. Without the permission for that, the write still fails.

**Test.** `test_working_directory_can_be_a_missing_directory_of_the_build`.
