# Failed seeds of the model

- **Found by:** The model-based test of conversations. Not shown on separate processes.
- **Seed 1195:** Carol learns Bob's new route from a member list, and blocks him. After the unblock their safety numbers differ, because the block had withdrawn the control
  message that tells him which route she uses. The unblock now queues a withdrawn control message again, for one token. Test: `a_block_only_delays_the_message_that_tells_a_member_which_route_is_used`.
- **Seed 776:** The administrator fetches a part of a member's file, removes that member, and restores a backup, which erases that part. His `resend` is refused, because a former
  member sends nothing to the group, and nobody would be shown it a day after the removal. P1 promises a restored recipient only what is sent again, so the oracle was wrong. It now
  counts such a file, if its recipient has erased a part and the `resend` of a sender that the oracle knows as a former member is refused for that reason.
- **Seed 2530:** Bob follows Carol's listed route while she blocks him, and she leaves the group. The block discarded his proof of that route, so their safety numbers differed after it.
  A blocked contact's proof now counts. Test: `a_contact_that_follows_a_listed_route_during_its_block_has_the_same_safety_number_afterwards`.
