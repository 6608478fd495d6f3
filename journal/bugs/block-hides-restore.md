# A block hides a restore from the other end

- **Found by:** The model-based test of conversations, seeds 686, 849, 856, 938, 1192 and 1298. Not shown on separate processes.
- **Symptom:** A member that the administrator had blocked, and that was then restored or recovered, still counted itself a member after the unblock. A contact that was blocked
  just after the user's restore kept a mailbox that the backup lacks.
- **Cause:** The block discarded the report that gets a restored member dismissed, and withdrew the user's own report. The unblock repeated only moves.
- **Fix:** An unblock repeats the removal if the contact has another route by then, and reports a restored route to which the contact has not written.
- **Cost:** At most one token for each.
- **Tests:** `a_member_that_loses_its_removal_during_a_block_learns_it_at_the_unblock`, `a_contact_that_is_blocked_just_after_a_restore_gets_the_route_at_the_unblock`.
