# A corrected clock leaves the delay between polls under a second

- **Found by:** A tester (a model), with the script `corrected-clock-leaves-poll-delay-under-one-second`.
- **Symptom:** `draw_poll_delay` had a median of 0.8 s, for as long as the clock had been wrong.
- **Cause:** A failure with a future date had no age, and only a fetch of its future address deleted it.
- **Fix:** A failure period that starts in the future is ignored.
- **Cost:** None.
- **Test:** `a_failure_under_a_fast_clock_does_not_shorten_the_delay_between_polls`.
