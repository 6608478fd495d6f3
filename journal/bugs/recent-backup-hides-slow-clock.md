# A recent backup hides the slow clock of a restore

- **Found by:** The script `identity/restore-with-slow-clock-causes-false-conflict`, in its rerun after the [boot clock](../checked-time.md#the-boot-clock) had landed.
- **Symptom:** A restore with a clock that was a day slow ranked below one from seconds earlier, and the contact saw a conflict.
- **Cause:** The assumed time is at least that of the backup's directory, which was under 10 s old. An error under 10 s counted as a right clock, which keeps the
  links. The calendar's step had revealed the error before, but only if the clock was set right before its check.
- **Fix:** An error of over 250 ms renews the routes. A right clock has none, because both readings are from that clock.
- **Cost:** None.
- **Test:** `a_restore_of_a_recent_backup_with_a_slow_clock_outranks_an_earlier_one`.
