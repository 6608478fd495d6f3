# A holder that returned for seconds made a poll complete

**Found by** a model tester, on real processes.

**Symptom.** Five holders left together. Two returned without their disks, and a third for 3 s. Until it was unlisted again, `receive` exited with 0 without their message.

**Cause.** An active relay counted for no joint departure, and its silence was tolerated as one of k − 1.

**Fix.** In the 5 minutes after its return, a relay that is asked and does not list the address still counts as absent.

**Cost.** In that time, polls are incomplete if such relays and the absent ones are k together.

**Test.** `a_holder_that_has_just_returned_ends_a_joint_departure_only_if_it_answers`.
