# lost-phone-procedure-misses-moved-contact

- Found by: a model tester, on real processes.
- Symptom: A contact that had moved after the owner's backup got a `conflict` or nothing from the procedure for a lost phone, and kept writing to that phone.
- Cause: The owner's notice goes to the contact's former mailbox, whose thief could have forged it. Only a message there made the contact repeat its own notice.
- Fix: A notice there does too. That repeat goes to the link that the contact already has, so it reveals nothing. The owner follows it and repeats its notice. Cost: one token each.
- Test: `moves::a_notice_to_a_former_mailbox_is_answered_with_the_move_from_it`.
- Open: if either former mailbox has stopped receiving, neither party has a trusted address that the other reads. `a_notice_reaches_a_contact_whose_mailbox_in_the_backup_has_stopped_receiving` is expected to fail.
