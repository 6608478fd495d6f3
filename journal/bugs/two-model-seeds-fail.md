# Failed seeds of the model

- **Found by:** The model-based test of conversations. Not shown on separate processes.
- **Seed 1195:** Carol learns Bob's new route from a member list, and blocks him. After the unblock their safety numbers differ, because the block had withdrawn the control
  message that tells him which route she uses. The unblock now queues a withdrawn control message again, for one token. Test: `a_block_only_delays_the_message_that_tells_a_member_which_route_is_used`.
- **Seed 776:** The administrator fetches a part of a member's file, removes that member, and restores a backup, which erases that part. His `resend` is refused, because a former
  member sends nothing to the group, and nobody would be shown it a day after the removal. P1 promises a restored recipient only what is sent again, so the oracle was wrong. It now
  counts such a file, if its recipient has erased a part and the `resend` of a sender that the oracle knows as a former member is refused for that reason.
- **Seed 2530:** Bob follows Carol's listed route while she blocks him, and she leaves the group. The block discarded his proof of that route, so their safety numbers differed after it.
  A blocked contact's proof now counts. Test: `a_contact_that_follows_a_listed_route_during_its_block_has_the_same_safety_number_afterwards`.
- **Seed 6121:** A restored contact lacks its timer, and the other end is restored after it has learned that. A restore now sends the timers of the reporting identities again,
  for a token each. Test: `a_timer_returns_after_both_ends_are_restored_in_turn`.
- **Seed 7098:** A member leaves by blocking the administrator, who is then restored. The repeated report was refused, but counted as sent, so the unblock sent none. It now stays
  due. Test: `an_administrator_that_is_restored_during_its_block_learns_the_leave_at_the_unblock`.
- **Seeds 8688 and 8814:** A redacted entry gave a contact a later certificate and no route, so it was no longer listed as revoked, although both ends needed to exchange links.
  Such an entry now changes no existing contact's state.
- **Seed 9235:** A held copy got a new id when its recipient was removed and added again, so a restored sender and its lost device each delivered one. It now keeps its id.
  Test: `a_restored_copy_is_no_duplicate_for_a_member_that_was_added_again`.
- **Runs:** Seeds 0 to 1,199 and 2,200 to 9,999 ran once, on successive builds while these fixes landed. Seeds 2597 and 2840 passed with the fixes of 1195 and 776. Seed 5034, whose group
  probe reached a member too many, passed after [redacted routes](../listed-routes.md#redacted-routes) and was not traced. No build has run all 10,000.
