# One holder's return made a partitioned poll complete

**Found by** a model tester, on real processes.

**Symptom.** Five holders were partitioned before an epoch opened. After one had returned without its disk, or for a few seconds, `receive` exited with 0 without their message.

**Cause.** Departures before the opening count only if there are n together. Only the last departures of the relays that were still inactive were counted.

**Fix.** The n include those that returned after the opening, and k of them must still be absent. A return for under 5 minutes does not end a departure.

**Cost.** After an outage of n members that spans an epoch's opening, its polls are incomplete until fewer than k of them are absent. One return used to suffice.

**Test.** `holders_that_return_briefly_or_without_their_disks_hide_no_joint_departure`.
