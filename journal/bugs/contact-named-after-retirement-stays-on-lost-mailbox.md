# contact-named-after-retirement-stays-on-lost-mailbox

- Found by: a model tester, on real processes.
- Symptom: A stranger that was added after a retirement kept writing to the lost phone, and replies still came from the retired mailbox.
- Cause: Only an unblock made the moves that a retirement had omitted.
- Fix: `contact add` without `--mailbox` does too, until the mailbox is erased. A rename does not, since it may only label an abuser. `contact list` marks each contact whose mailbox is retired.
- Cost: A token, and the added contact learns the new link.
- Test: `moves::a_stranger_is_moved_when_it_is_added_after_a_retirement`.
