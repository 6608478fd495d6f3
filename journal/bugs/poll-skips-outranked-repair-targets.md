# Polls skipped repair targets that had left the list

**Found by** a model tester, on real processes.

**Symptom.** About 8 of 36 messages on active relays were not delivered.

**Cause.** A full poll asked only the put candidates and the current list.

**Fix.** It asks every active member. The first version still failed for a routine poll with an old directory, which did not start a second round for members that it had not known.

**Test.** `possible_holders::asks_repair_targets_that_are_no_longer_on_the_list`.

**Cost.** A full poll asks more relays.
