# `contact remove` deletes the unsent end of a membership

- **Found by:** A model tester.
- **Symptom:** After `contact block` and `contact remove` without a network, the other side stayed in the group. Its messages were `saved` and never shown. So it did after an offline `group leave` or `group remove`.
- **Cause:** The removal deleted the conversation with its outbox. A block had not even queued its ending by then. The daemon waited 5 s for it, and the bindings did not.
- **Fix:** The removal queues the due endings, and moves them to a nameless conversation that only sealing can find. The history and the streams are erased at once, and the rest when the ending is saved. The daemon no longer waits.
- **Cost:** The contact's link, and the tokens from its voucher, stay in the store and its backups until then.
- **Tests:** `the_end_of_a_membership_outlasts_the_removal_of_its_contact`, `a_restored_ending_of_a_removed_contact_waits_for_the_check_of_the_contact_list`, `a_removed_contact_that_has_recovered_leaves_nothing_in_the_outbox`.
- **Open:** An ending is lost if the removed contact recovers before it is saved, or the user before it is fetched. A blocked one that recovers from a backup without its removal is not told again, because an answer would
  show it when the user is online: `a_removed_member_that_recovers_and_is_blocked_learns_of_its_removal`.
