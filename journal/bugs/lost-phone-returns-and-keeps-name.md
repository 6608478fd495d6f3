# lost-phone-returns-and-keeps-name

- Found by: a model tester.
- Symptom: After its owner's move, a lost phone moved to another mailbox, wrote, and moved back. In about half of the backlog's orders its message kept the contact's name, and there was no `conflict`.
- Cause: If the return is opened before the owner's notice, the thief's mailbox becomes a former mailbox of the contact, and no record of the departure to it remains to compete with the owner's.
- Fix: none yet.
- Test: `conversation_logs::a_lost_phone_that_moves_away_and_back_is_a_conflict`.
