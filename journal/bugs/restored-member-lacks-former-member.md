# A restored member never shows the message of a member that its backup lacks

- **Found by:** A model tester.
- **Symptom:** Carol joined, wrote and was removed after Bob's backup. Her message, which he fetched after the restore, stayed `pending`.
- **Cause:** The whole list had her removal, which names no identity, and not her entry.
- **Fix:** A whole list has the entries of the 20 members that were last removed within 40 days, if they were members together with its recipient. They are in the
  part with the removals, so they never count as current.
- **Cost:** A token per 4 such entries in each whole list.
- **Tests:** `a_restored_member_shows_the_message_of_one_that_joined_and_was_removed_after_the_backup`, `a_restored_member_is_not_given_the_link_of_one_that_was_removed_before_it_joined`.
