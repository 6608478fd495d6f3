# A fast clock overrides a later timer

- **Found by:** A tester (a model), with the script `fast-clock-overrides-later-timer`.
- **Symptom:** The contact's later `timer set` was ignored, and both ends disagreed for good.
- **Cause:** The setting kept its uncorrected time, which only the recipient limited.
- **Fix:** That time is provisional. A stored setting over 10 minutes ahead of the checked time yields to any other.
- **Cost:** A corrected setting is sent once more, for a token.
- **Test:** `the_later_timer_wins_whichever_clock_is_wrong`.
