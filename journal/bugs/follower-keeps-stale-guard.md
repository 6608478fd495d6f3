# A follower kept the old directory of its guard

**Found by** a model tester, on real processes.

**Symptom.** `receive --follow` did not find a message on relays that had returned.

**Cause.** Only explicit polls asked other guards about a stale directory.

**Fix.** Every round does, once per 60 directory intervals. It asks the two send guards, since the guards of the third phase store the previous epoch.

**Test.** `possible_holders::takes_the_directory_from_other_guards_if_that_of_the_receive_guard_is_stale`.

**Cost.** Two directory requests per 60 intervals while the directory is stale.
