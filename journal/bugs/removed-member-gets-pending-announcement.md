# A removed member gets a pending announcement

- **Found by:** The developer, while reading the callers.
- **Symptom:** A member retired its mailbox while offline. Its next poll fetched the removal of another member, and then sent that member the new
  link.
- **Cause:** The membership was checked when the announcement was queued, and not when it was sealed.
- **Fix:** [The consent gate](../consent.md) drops a control message for a peer that is neither a contact nor a member. A list from a backup moves no
  conversation.
- **Cost:** None.
- **Test:** `a_member_gets_no_pending_announcement_after_its_removal`.
