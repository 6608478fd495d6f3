# A slow clock erases a disappearing message on arrival

- **Found by:** A tester (a model), with the script `slow-clock-erases-disappearing-message-on-arrival`.
- **Symptom:** It was erased unread within seconds, and its sender saw `confirmed`.
- **Cause:** Its expiry was computed before the correction of the clock, and compared with the time after it.
- **Fix:** Such an expiry is [provisional](../checked-time.md), and restarts at the check.
- **Cost:** A record per timer that starts unchecked, and a commit at the check.
- **Test:** `a_timer_that_starts_before_the_correction_of_a_slow_clock_is_not_shortened`.
