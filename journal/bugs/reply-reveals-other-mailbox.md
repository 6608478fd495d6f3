# reply-reveals-other-mailbox

- Found by: a model tester.
- Symptom: A reply came from another mailbox than the last one written to.
- Cause: A move fixed the mailbox, and otherwise the order of fetching chose it.
- Fix: The latest timestamp does. Cost: `--mailbox` no longer fixes it.
- Test: `moves::replies_from_the_mailbox_last_written_to_after_a_move_and_in_any_arrival_order`, which failed without the fix.
