# lost-phone-consumes-only-answer

- Found by: a model tester, on real processes.
- Symptom: The lost phone fetched a moved contact's answer to the new phone's notice, and the contact kept writing to the lost phone.
- Cause: The answer was saved in the lost mailbox. After a message of the new phone, its repeated notice was not followed either: that message had made it a stranger in the contact's former mailbox, and `is_in_conversation` did not map that mailbox to its successor.
- Fix: The answer is saved at the address of the notice's sender, and encrypted to the link that the contact has. The lost phone cannot fetch it, and a forger cannot read it. Its recipient opens it only if it has moved its sender between those two mailboxes, and it acknowledges no move. `is_in_conversation` maps the mailbox.
- Cost: A token per answer, with at most about 8 queued per conversation. An answer has no forward secrecy, and is fetched a second time in the full form, which its holders see. The thief of the former mailbox can learn that a contact is still unblocked. An undecryptable envelope costs one key agreement per other mailbox.
- Failed attempt: Answering every content message helped only after two messages, and only if the lost phone missed an answer.
- Rejected: A signature in the notice would need no answer, but would prove the move to third parties.
- Test: in `moves`, `a_notice_reaches_a_contact_whose_answer_the_lost_phone_has_fetched`, `a_message_to_a_former_mailbox_is_answered_after_the_lost_phone_has_fetched_the_first_answer`, `a_restored_backup_and_a_moved_contact_exchange_links_while_the_lost_phone_polls` and `an_answer_opens_only_with_the_contacts_secret_and_only_from_a_moved_contact`.
