# paging-skips-after-note-to-self

- Found by: a model tester.
- Symptom: Paging with `--before` skipped the entries between the two copies of a message to oneself.
- Cause: Both copies have one id, so `--before` is ambiguous.
- Fix: The copies are adjacent and always on one page, which can then have one entry more than `--limit`.
- Test: `conversation_logs::the_pages_of_a_history_with_a_message_to_oneself_have_every_entry`.
- Cost: A page can exceed `--limit` by one entry.
