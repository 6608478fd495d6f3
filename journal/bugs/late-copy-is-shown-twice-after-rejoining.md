# A late copy is shown twice to a member that has rejoined

- **Found by:** Seed 707 of the groups' property test, after the fix of [late copies](late-copies-miss-member-of-second-update.md).
- **Symptom:** A member recovered from a backup in which a message still waited for the member list. Another member, which had that message, had left and
  rejoined, and was shown it again.
- **Cause:** The id of a late copy was derived from the recipient's membership.
- **Fix:** It is derived from the recipient's identity.
- **Cost:** None.
- **Test:** `the_orders_that_once_failed_give_all_members_one_list_and_their_texts`.
