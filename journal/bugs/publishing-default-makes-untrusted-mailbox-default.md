# publishing-default-makes-untrusted-mailbox-default

- Found by: a model tester, on real processes.
- Symptom: After `mailbox publish default`, `invite` and `contact add` silently used the oldest other mailbox.
- Cause: A private mailbox is preferred, so that a new contact does not learn who runs a tip line. Neither the command nor the pages said so.
- Fix: The choice stays, since keeping the published mailbox would reveal that. `mailbox` commands report such a change of the default, and the rule is documented.
- Cost: One line on stderr. The daemon and the bindings show it only in `is_default`.
- Test: the end-to-end test `mailbox_commands_leave_pending_messages_to_a_poll_and_report_a_new_default`.
