# A random output was blamed on a checkpoint, and its replay could match

**Found by** a model that compared the stated limits with the brief.

**Symptom.** After a restart, one random bit gave "on_save and on_load do not carry the strategy's whole state" once in 64 times. The command that
reproduces such a divergence could answer only "All outputs match the journal".

**Cause.** Agreeing replays were taken as proof of determinism. No number of them is: an output that differs with probability p agrees in n replays
with probability (1 - p)^n. Replays through `on_save` and `on_load` would have the same limit.

**Fix.** The explanation states what was observed and names both causes. No command can force a strategy to repeat randomness that Lomond does not
record, so a matching `replay --as` keeps its status 0, and prints the divergence from the journal.

**Test.** `test_random_bit_is_neither_blamed_on_the_checkpoint_nor_cleared_by_a_matching_replay`.
