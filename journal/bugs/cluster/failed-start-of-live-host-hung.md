# An error at the start of a `live` host held the run forever

**Found by** a model that tested [the check of package data](../strategy-package/unrecorded-package-change.md).

**Symptom.** The run waited without a message after an error in the start of a `live` host's workers, such as a failed fork or too few descriptors (C9).

**Cause.** That host starts its workers when its first window arrives. A connection takes an `Error` from its handler for a malformed message, and only closes.

**Fix.** Such an error ends the host, as it does on the other paths.

**Test.** `test_host_that_restarts_with_changed_package_data_seals_nothing`.
