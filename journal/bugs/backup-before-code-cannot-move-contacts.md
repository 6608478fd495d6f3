# backup-before-code-cannot-move-contacts

- Found by: a model tester, on release 0.4.0.
- Symptom: A device that was restored from a backup older than its recovery code retired its mailbox. Contacts ignored the notice, and their saved messages were lost.
- Cause: Every route of generation 1 outranks those of generation 0, which must stay so against a thief of generation 0.
- Fix: A later route of generation 0 to another mailbox is a `conflict`. Messages wait, and the link of either generation decides it.
- Cost: The contact must add a link. A thief of generation 0 can hold a contact's messages until `recover`.
- Test: `used_routes::the_move_of_a_backup_from_before_the_code_is_a_conflict_that_its_link_decides`.
