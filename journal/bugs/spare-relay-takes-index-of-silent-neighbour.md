# A spare relay took the index of a silent neighbour

**Found by** the simulator.

**Symptom.** `unrepaired`: the only spare relay had rebuilt index 5, whose holder had missed one probe, and nobody could take the lost index 3.

**Cause.** A candidate took the index that follows its neighbour's for its own former one, although it had never lost anything.

**Fix.** That guess applies only to a member that reports a loss.

**Cost.** After a loss that it cannot detect, a relay may get another index than it had.

**Test.** `hedges_leave_a_relay_for_repair_on_a_short_list`, whose seed 9279 met it once the store's version had changed the schedule.
