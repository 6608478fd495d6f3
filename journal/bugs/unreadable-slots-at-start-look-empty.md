# Slots that were unreadable at the start looked empty

**Found by** a model tester, on real processes.

**Symptom.** With three holders restarted on unreadable slots, `receive` exited with 0 without their message.

**Cause.** Such a slot has no known mailbox, and only a known mailbox ended its listing with a refusal.

**Fix.** One predicate decides both finality and that refusal. An unknown slot counts for every mailbox of the epochs that had opened at the
start, since it has not been written since. An unreadable journal record counts for none. The refusal now ends every range of a listing, because
the last range may end before another meets the slot. The client still fetches that relay's other ranges.

**Cost.** While the slot is unreadable, polls of those epochs count the relay as silent, although they get its readable fragments, and it pushes
nothing for them. Each restart renews that period.

**Tests.** `a_page_reports_a_fragment_that_was_unreadable_at_the_start`, `a_slot_that_was_unreadable_at_the_start_affects_no_epoch_that_opens_later`
and `holders_with_unreadable_slots_serve_their_whole_backlog_and_leave_the_poll_incomplete`.
