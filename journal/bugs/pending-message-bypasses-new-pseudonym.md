# A pending message bypasses a new pseudonym

- **Found by:** A tester (a model), with the script `privacy/pending-message-bypasses-new-pseudonym`.
- **Symptom:** A source gave a name the link of a second tip line. Its pending message left from the first pseudonym, so both newsrooms listed one
  link. `resend` did the same.
- **Cause:** A sent message kept its conversation when the link was replaced.
- **Fix:** A replacement that selects a mailbox moves the sent messages to its conversation.
- **Cost:** The history keeps the name of the first mailbox for them.
- **Test:** `the_pending_and_resent_messages_for_a_replaced_link_leave_from_its_new_pseudonym`.
  `a_retirement_notifies_a_corrected_link_only_of_a_mailbox_that_it_has_used` expected the former identity, and now asserts the chosen one.
