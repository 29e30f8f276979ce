# A light stage kept its core while another was saturated

**Symptom.** `CorePolicyTest.MeetsChangingDemandsOnAnyCoreCountAndThenMovesNoCore` failed at seed 192. In 100,000 seeds of four phases, 161 phases left a stage with under 90% of its demand, and 4 moved a core
back and forth. Those that were inspected had 4 to 6 cores.

**Cause.** The policy was wrong, not the test. A saturated stage took a core only from a stage with two or more, so a load of 0.13 kept a core beside one of 1.37 that had a single core. And the test for
an unneeded core of bulk work omitted the stages that share those cores.

**Fix.** A stage gives up its last core if the bulk cores can take its load, which now includes that of the stages without a core. A stage that would not saturate one core takes its first only if bulk work
can spare it. The first two changes left 2 oscillations, and all three leave no failure in those seeds.

**Test.** `CorePolicyTest.SaturatedStageTakesTheOnlyCoreOfALightStage`.
