# A stored clock offset erases disappearing messages

- **Found by:** A tester (a model), with the script `stale-clock-offset-erases-disappearing-messages`.
- **Symptom:** After a slow clock was set right, the next command erased a new message and a pending reply.
- **Cause:** Opening a client added the stored offset to the right clock, and erased by the sum.
- **Fix:** An operation that connects erases by the checked time. Any other takes the earlier of the device's time and the corrected one.
- **Cost:** Without a network, a device whose clock is slow erases late by that error.
- **Test:** `a_stored_offset_erases_nothing_early_and_delays_an_offline_erasure_by_at_most_the_error`.
