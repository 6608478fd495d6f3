# renamed-stranger-gets-new-link

- Found by: a model tester, on real processes.
- Symptom: A blocked stranger that was renamed after a retirement got the new link at its unblock.
- Cause: The unblock moved every contact that had a name by then.
- Fix: A stranger's rename marks its endpoints at retired mailboxes, and only `contact add` or a move clears the mark.
- Cost: One byte per endpoint.
- Test: `contact_changes::an_unblock_moves_a_renamed_stranger_only_if_the_retirement_would_have`, which failed without the fix.
