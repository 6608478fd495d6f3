# A timely join is refused by a late poll

- **Found by:** A tester (a model), with the script `timely-join-is-refused-by-late-poll`.
- **Symptom:** A join of day 26 that was fetched on day 31 gave `invitation_refused`.
- **Cause:** The expiry was compared with the time of the fetch.
- **Fix:** It is compared with the join's timestamp, or the opening of its epoch if that is later. An invitation is deleted only by a proven time, after the retention.
- **Cost:** A forged timestamp extends an invitation by at most 25 hours.
- **Test:** `an_invitation_counts_if_it_was_used_in_time_however_late_that_is_fetched`.
