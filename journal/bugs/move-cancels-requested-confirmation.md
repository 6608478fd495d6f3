# move-cancels-requested-confirmation

- Found by: a model tester.
- Symptom: `send --confirm` before a move often got no confirmation.
- Cause: The whole header of a former mailbox's message was ignored.
- Fix: Its request counts if the message is the contact's. Its acknowledgements still do not.
- Test: `moves::confirms_a_message_that_is_opened_after_the_notice_of_its_senders_move`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
