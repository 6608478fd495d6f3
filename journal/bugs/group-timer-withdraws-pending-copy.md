# A group's timer withdraws a pending copy

- **Found by:** A tester (a model), with the script `teams/group-timer-withdraws-pending-copy`.
- **Symptom:** A copy that was `pending` was withdrawn SECONDS after the save of another, and not after a day.
- **Cause:** The first saved copy started the timer of the entry that all share.
- **Fix:** The timer counts from the last save, and applies once no copy is pending.
- **Cost:** The sender keeps the text for up to a day while a copy is pending.
- **Test:** `the_timer_of_a_group_starts_once_no_copy_is_pending`.
