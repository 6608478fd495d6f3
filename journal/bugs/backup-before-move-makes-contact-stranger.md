# backup-before-move-makes-contact-stranger

- Found by: a model tester, on release 0.4.0.
- Symptom: After the restore of a backup older than a move, the contact wrote as a stranger, and delivered messages were reported as missing.
- Cause: An identity was accepted in a mailbox only if the store recorded that the sender was moved there.
- Fix: A proven route is accepted from any sender.
- Cost: 12 bytes of each envelope's padding.
- Test: `used_routes::a_backup_from_before_a_move_or_the_code_recognizes_its_contacts`.
