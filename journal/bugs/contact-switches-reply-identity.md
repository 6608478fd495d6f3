# A contact makes a reply leave from a tip line

- **Found by:** A tester (a model), with the script `privacy/invisible-instruction-switches-reply-identity`.
- **Symptom:** A contact ran `timer clear` for a tip line that she suspected. Its owner saw nothing, and his next message to her left from the tip
  line.
- **Cause:** Every delivered instruction and chunk selected the conversation of replies.
- **Fix:** Only a text or a file selects it. If a named contact selects an identity that the user has never chosen for it, and either is published or
  a pseudonym, the send is refused until the user chooses.
- **Cost:** One `contact add --mailbox` in that case.
- **Test:** `a_contact_cannot_make_a_reply_leave_from_a_tip_line`.
