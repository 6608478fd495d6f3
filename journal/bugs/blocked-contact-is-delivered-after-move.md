# blocked-contact-is-delivered-after-move

- Found by: a model tester.
- Symptom: A blocked contact's message from before its move was printed.
- Cause: It left the new mailbox without a proof, so it was a stranger's until the notice.
- Fix: It carries the previous sender with a move count of 0, which identifies the sender and orders nothing.
- Test: `moves::a_blocked_contacts_earlier_message_is_discarded_before_the_notice_of_its_move`.
- Cost: Header bytes for the previous sender.
