# A sleep during a poll counts unlisted days as searched

- **Found by:** A tester (a model), with the script `sleep-during-wait-suppresses-repeat`.
- **Symptom:** A message of those days expired, and was neither repeated nor reported.
- **Cause:** The poll's start was its end minus the monotonic time, which stops during a sleep.
- **Fix:** Each round takes its checked start when it ends, and is repeated if the clock has jumped or was disputed meanwhile.
- **Cost:** A second round for a poll during which a guard disputes the clock.
- **Test:** `a_step_or_a_sleep_at_any_await_of_a_full_poll_loses_nothing`.
