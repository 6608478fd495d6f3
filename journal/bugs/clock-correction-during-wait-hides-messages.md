# A correction of the clock during a poll hides messages

- **Found by:** A tester (a model), with the script `clock-correction-during-wait-hides-messages`.
- **Symptom:** `receive` exited with 0 without the messages of the deferred relays, and reported them as `missing`.
- **Cause:** By the stepped clock the deferred address had expired, and a round without fetches is complete.
- **Fix:** A deferred fetch with an unchecked time first asks a guard, and is incomplete if that fails.
- **Cost:** One status request after a jump or a sleep.
- **Test:** `a_step_or_a_sleep_at_any_await_of_a_full_poll_loses_nothing`.
