# renamed-stranger-stays-on-lost-mailbox

- Found by: a model tester, on real processes.
- Symptom: A stranger that was added after a retirement with `--mailbox SUCCESSOR` got no notice and no mark. A renamed one got only the mark.
- Cause: Any `--mailbox` skipped the move, and the mark considered only the mailbox of replies.
- Fix: The successor is announced. With another mailbox, the contact is marked until it writes there. A rename still sends nothing, since it may only label an abuser, and the pages now say so.
- Cost: A token, and the added contact learns the new link.
- Test: `moves::a_stranger_that_is_added_to_a_mailbox_after_a_retirement_is_moved_or_marked`.
