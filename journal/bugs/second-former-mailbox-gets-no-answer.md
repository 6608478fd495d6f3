# second-former-mailbox-gets-no-answer

- Found by: a model tester, on real processes.
- Symptom: A restored user who knew two moved mailboxes of one person learned only one of the moves, which also related the two.
- Cause: The [limit on answers](repeated-notices-answer-each-other.md) was shared by the local mailboxes.
- Fix: It is per local mailbox.
- Cost: A token per mailbox.
- Test: `the_notices_of_one_move_are_answered_at_each_former_mailbox` failed without the fix.
