# A catch-up skipped the acknowledgements of an earlier poll

- Found by: simulator seed 1940, with `late_deletion`, at f4fde224 and at 9e2cb23b.
- Cause: A partition began just after a delivery, so all acknowledgements failed. The device returned five epochs later. The newer epochs of that phase took every holder, and the old address deferred them.
  Only unsent acknowledgements caused a deferred fetch, and the address had its final responses. So the full poll was complete, and left every fragment until a later one.
- Fix: The deferred fetch is also made if k acknowledgements of one envelope are for deferred relays.
- Cost: Such a full poll waits for up to 10 minutes, as one with a new message does.
- Test: `a_full_poll_after_an_absence_repeats_the_acknowledgements_that_have_failed`.
