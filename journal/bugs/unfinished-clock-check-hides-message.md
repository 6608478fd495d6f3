# An unfinished comparison of the clocks hides a message

- **Found by:** A tester (a model), with the script `unfinished-clock-check-hides-message`.
- **Symptom:** Short polls asked yesterday's address for ever, without a `retry_deadline`.
- **Cause:** The comparison waited for a silent class, the suspension discarded it, and the poll ignored that.
- **Fix:** Once two guards agree, the others get as long again, or 1 s. A poll with an unchecked time is incomplete.
- **Cost:** Two colluding guards can move the clock if the other two answer that late. Before, those had to fail.
- **Test:** `a_short_poll_corrects_the_clock_although_one_class_is_silent`.
