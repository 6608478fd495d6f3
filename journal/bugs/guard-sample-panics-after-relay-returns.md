# A returning relay made every command of a client abort

**Found by** a model tester, on real processes.

**Symptom.** One of an operator's two relays was unlisted while a client sent, and then returned. Every later `send` and
`receive` aborted with "range start index 3 out of range for slice of length 2", in new processes too.

**Cause.** The operator's second relay had joined the stored guard sample as the replacement of the first. With both
active, `get_sample_members` counted two members, removed one as a duplicate operator, and sliced the list at the old count.
In a larger sample the same code returned both relays, or failed to store a new member.

**Fix.** One pass takes the active members and then the ranking, keeps one relay per operator, and stores whichever are new.
Stored samples need no migration. It has no cost.

**Test.** `guard_samples::sends_after_any_relays_of_one_operator_have_left_and_returned`, which panicked in the same way without the fix.
