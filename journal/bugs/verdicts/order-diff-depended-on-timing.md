# `diff --orders` depended on timing

**Found by** the tester of the clients, a model.

**Symptom.** Two clients with equal messages and answers got `different_orders`. A sale against a short sale showed two equal rows.

**Cause.** An amendment of an ignored Replace is journalled only if it arrives before the Replace's token is released. If it is a Replace, it also shifts later token numbers.

**Fix.** The comparison skips such a message if only one side has it, and renumbers the tokens. Deferring it in the gateway would cost one exchange for each
pipelined Replace, and would not help stored sessions. The explanation names differing sale codes.

**Test.** `test_amendments_of_an_ignored_replace_do_not_depend_on_timing`.
