# A fast clock at a mailbox's creation made a poll complete

**Found by** a model tester, on real processes.

**Symptom.** `receive` exited with 0 after four holders of a message had left together.

**Cause.** Departures before `created_at` count only if there are n, and that time is from the uncorrected clock.

**First attempt.** The current clock correction was applied to it. None remains if the device's clock is set back before the poll.

**Fix.** The creation time excludes no departure. A new client has no certified lower bound for it but the genesis.

**Cost.** After k to n − 1 members have left together and stay away, a new mailbox's polls are incomplete for as long as an older mailbox's in the same
groups: until the address of that day expires. After n departures they already were.

**Tests.** `a_fast_clock_at_the_creation_of_a_mailbox_hides_no_departure` and
`a_fast_clock_that_is_set_back_after_the_creation_of_a_mailbox_hides_no_departure`.
