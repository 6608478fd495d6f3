# A second group passes a link to a blocked member

- **Found by:** A tester (a model), with the script `second-group-passes-link-to-blocked-member`.
- **Symptom:** A member blocked another, and retired its mailbox. The administrator got the new link from the list of another group, and passed it on.
- **Cause:** The hold covered only the member's own messages to her.
- **Fix:** She [lists only a mailbox that the member has permitted](../listed-routes.md) in that group.
- **Cost:** See there.
- **Test:** `a_link_from_another_group_is_not_passed_on_to_a_blocked_member`, and
  `a_report_that_was_queued_before_a_block_gives_the_blocked_member_no_new_link` for a block that follows the move.
