# A restore or a move with a fast clock outranks later restores

- **Found by:** A model developer, while writing [checked time](../checked-time.md).
- **Symptom:** After a restore or a move with a clock that was a day fast, contacts ignored the routes of a later restore for that day.
- **Cause:** The check of the clock could only raise revisions.
- **Fix:** It now lowers those that no peer can have, also in queued reports to a group. A move's seal waits for that check, as a restore's did.
- **Cost:** `get_link` writes once if its revision is unchecked.
- **Tests:** `a_restore_with_a_fast_clock_does_not_outrank_a_later_one`, `a_move_with_a_fast_clock_does_not_outrank_a_later_restore`.
- **Open:** A link that is printed before the check keeps its revision: `a_link_that_is_printed_offline_with_a_fast_clock_does_not_outrank_a_later_restore`.
