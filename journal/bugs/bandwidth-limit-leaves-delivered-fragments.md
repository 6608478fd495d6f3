# Fragments stayed after `receive` exited with 0

**Found by** a model tester, on real processes.

**Symptom.** Up to 234 of 3,000 delivered messages stayed at all five holders.

**Cause.** `--no-wait` dropped unsent acknowledgements at a fixed deadline, and completeness ignored them.

**Fix.** Its timeout restarts with progress, and a poll is incomplete while k active holders of an envelope have not confirmed its tombstone.

**Test.** `acknowledgements::a_poll_is_incomplete_while_the_holders_can_rebuild_a_delivered_message`.

**Cost.** `receive` takes longer behind limited relays, and exits with 3 if they confirm too few tombstones.
