# A retirement erased a recovered fragment

**Found by** a model tester, on real processes.

**Symptom.** A retiring relay erased fragments that had become readable again, and their messages stayed pending.

**Cause.** A group counted as handed over from its first finished round, however long other groups delayed the erasure.

**Fix.** No round finishes a hand-over while a slot of its epoch may be unreadable. A later round that finds a sole copy reopens it.

**Cost.** A retiring relay with an unreadable slot keeps its other fragments for as long as it waits.

**Tests.** `a_retiring_relay_keeps_a_fragment_that_becomes_readable_after_the_round_of_its_group` and
`a_retiring_relay_keeps_a_fragment_whose_new_holder_left_while_another_group_waited`.
