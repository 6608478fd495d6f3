# repeated-notices-answer-each-other

- Found by: a model tester, on real processes.
- Symptom: After both correspondents had lost a phone, their idle daemons spent a token on a notice every 6 s.
- Cause: Since the fix of [lost-phone-procedure-misses-moved-contact](lost-phone-procedure-misses-moved-contact.md), a notice to a former mailbox is answered. Each had the other's old link, so each answer was such a notice.
- Fix: The notices of one move are answered once per epoch. Cost: one record.
- Test: `moves::notices_to_two_former_mailboxes_are_answered_once_each`.
