# A member selects the tip line for replies

- **Found by:** A tester (a model), with the script `member-selects-tip-line-for-replies`.
- **Symptom:** A user wrote to a member that it had not named. The member wrote to the user's tip line, and the next message to it left from the tip
  line, also after `contact accept`.
- **Cause:** `check_identity` exempted strangers, and naming a contact accepted the conversation that the contact had selected.
- **Fix:** The check covers strangers, and a name accepts only a conversation that passes it.
- **Cost:** Such a send is refused until the user adds the contact's link with a mailbox.
- **Test:** `an_unnamed_member_cannot_make_a_reply_leave_from_a_tip_line`.
