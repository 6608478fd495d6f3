# localnet-ready-with-overdue-directory

- Symptom: a local network that was resumed after 10 minutes printed `ready` after 2 to 5 s, and an immediate `receive` exited with 3, in 4 of 4 runs.
- Cause: `ready` accepted any directory with a valid token key. Idle validators make their first block, and so the next version, a quarter of the directory interval after their start.
- Fix: `ready` also waits until every relay has a version whose successor was not due. `receive` then exited with 0 in 4 of 4 runs.
- Cost: after a stop of over a minute, `ready` takes 16 s.
- Test: `is_ready_after_a_long_stop_only_once_the_relays_have_a_current_directory`. Its epoch is 12 hours, because with 2 hours the new version usually arrived before `ready` anyway.
