# stranger-takes-over-former-mailbox

- Found by: a model tester.
- Symptom: A thief took over a contact or suppressed a conflict.
- Cause: Any move to a former mailbox deleted its record.
- Fix: Only the contact that left it does.
- Test: `moves::a_move_to_a_former_mailbox_takes_over_no_contact_and_hides_no_conflict`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
