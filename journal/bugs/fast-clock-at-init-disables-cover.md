# A fast clock at `init` disables cover

- **Found by:** A tester (a model), with the script `fast-clock-at-init-disables-cover`.
- **Symptom:** The mailbox got no cover until that date.
- **Cause:** Arrivals before its creation time were skipped.
- **Fix:** A creation time or a covered time in the future no longer limits the cover.
- **Cost:** On the day of that date, the cover can end early.
- **Test:** `a_mailbox_that_was_created_with_a_fast_clock_gets_cover`.
