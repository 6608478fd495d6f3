# Staggered departures without repair hide a message

**Found by** a model tester, on real processes.

**Symptom.** `receive` exited with 0 without a saved message.

**Cause.** A departure counts as repaired after 5 minutes.

**Open.** No code was tried. Counting every departure would make nearly all polls of old epochs incomplete under ordinary churn. Evidence from the survivors needs rounds in empty groups, which look the same to them as a group behind a partition.

**Test.** `possible_holders::a_poll_is_incomplete_after_staggered_departures_without_repair`, expected to fail.
