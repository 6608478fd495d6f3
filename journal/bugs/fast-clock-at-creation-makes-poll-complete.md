# A fast clock at a mailbox's creation made a poll complete

**Found by** a model tester, on real processes.

**Symptom.** `receive` exited with 0 after four holders of a message had left together.

**Cause.** Departures before `created_at` count only if there are n, and that time is from the uncorrected clock.

**Fix.** The current clock correction is applied to it, if that makes it earlier.

**Open.** If the device's clock is set back before the poll, no correction remains. A new client has no certified lower bound but the genesis.
Ignoring `created_at` would make a new user's polls incomplete for days after any k departures together in the week before.

**Cost.** On a device whose clock is ahead, departures up to that long before a mailbox's creation can make its polls incomplete.

**Tests.** `a_fast_clock_at_the_creation_of_a_mailbox_hides_no_departure`.
`a_fast_clock_that_is_set_back_after_the_creation_of_a_mailbox_hides_no_departure` is expected to fail.
