# lost-phone-returns-and-keeps-name

- Found by: a model tester.
- Symptom: After its owner's move, a lost phone moved to another mailbox, wrote, and moved back. In about half of the backlog's orders its message kept the contact's name, and there was no `conflict`.
- Cause: If the return is opened before the owner's notice, the thief's mailbox becomes a former mailbox of the contact, and no record of the departure to it remains to compete with the owner's.
- Fix: Applied proofs are kept until the backlog ends. If two leave one mailbox with the same move count in one conversation, and the earlier leads to the contact's current mailbox, the later is a `conflict`, and the mailboxes of its branch lose the contact's name.
- Cost: one more record per mailbox that a proof leaves. The thief's moves can be reported as `moved` before the `conflict`.
- Test: `conversation_logs::a_lost_phone_that_moves_away_and_back_is_a_conflict`.
- Open: a phone that made moves after the backup has other move counts. Its branch then resembles the contact's own return with a lost notice, so comparing it would report false conflicts; that was not tried. `a_lost_phone_that_returns_with_other_move_counts_is_a_conflict` is expected to fail.
