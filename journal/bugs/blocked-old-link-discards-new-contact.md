# blocked-old-link-discards-new-contact

- Found by: a model tester, on real processes.
- Symptom: A user added a contact's new link under a second name and blocked the first. The messages from the new link were then discarded without a report.
- Cause: The blocked name followed the move, and was preferred among the contacts of one mailbox.
- Fix: An unblocked name is preferred, also as the former owner after a further move.
- Cost: A sender whose link has two names is silenced only by blocking both. Its messages show the unblocked one.
- Test: `contact_changes::the_block_of_an_old_link_discards_no_message_of_an_unblocked_contact`, which failed without the fix.
