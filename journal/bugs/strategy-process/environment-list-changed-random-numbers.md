# An environment list changed a strategy's random numbers

**Found by** the tester of the verdicts, a model.

**Symptom.** Each point of a latency sweep got other values from `draw_random`.

**Cause.** The generator was keyed by the expanded name.

**Fix.** The settings store the name without the suffix of the environment list. Older runs lack that field, and keep their numbers.

**Cost.** A new sweep draws other numbers than the same sweep did before.

**Test.** `test_environment_list_keeps_the_random_numbers` in `tests/integration/python/test_script_behaviour.py`.
