# Lost disks hid a message from a complete poll

**Found by** a model tester, on real processes.

**Symptom.** Three holders restarted without `state/`, two were down, and `receive` exited with 0.

**Cause.** A fetch showed a lost store only as a response that is not final, which completeness ignored.

**Fix.** A fetch reports an unrepaired loss, and the client counts that member as absent.

**Cost.** See [absent holders](../absent-holders.md).

**Test.** `a_lost_store_counts_like_a_silent_relay`.
