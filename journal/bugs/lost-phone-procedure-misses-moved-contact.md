# lost-phone-procedure-misses-moved-contact

- Found by: a model tester, on real processes.
- Symptom: A contact that had moved after the owner's backup got a `conflict` or nothing from the procedure for a lost phone, and kept writing to that phone.
- Cause: The owner's notice goes to the contact's former mailbox, whose thief could have forged it. Only a message there made the contact repeat its own notice.
- Fix: A notice there does too. That [answer](lost-phone-consumes-only-answer.md) is encrypted to the link that the contact already has. The owner follows it and repeats its notice. Cost: one token each.
- Test: `moves::a_notice_to_a_former_mailbox_is_answered_with_the_move_from_it`.
- Open: the contact's former mailbox has stopped receiving. `a_notice_reaches_a_contact_whose_mailbox_in_the_backup_has_stopped_receiving` is expected to fail.
- Why no notice can arrive then: the backup knows only that mailbox, which its retirement promises to leave unread. The contact knows only the lost mailbox, where the lost phone can delete every envelope first. A third address would have to follow from those two secrets, so the lost phone could derive it and announce a move there too. The contact would also have to poll one per contact for good, which shows their number to its guards.
- Mitigation: `has_unacknowledged_move`, in `contact list`, the daemon and the bindings, is true until the contact has written to the new mailbox. The procedure ends with that check, and the same test asserts it. Cost: one more field, and a message per contact.
