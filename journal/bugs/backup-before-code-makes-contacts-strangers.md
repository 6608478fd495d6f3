# backup-before-code-makes-contacts-strangers

- Found by: a model tester, on release 0.4.0.
- Symptom: After the restore of a backup older than the recovery code, contacts wrote as strangers.
- Cause: They addressed the id of generation 1, which the backup lacks.
- Fix: An envelope for an endorsed generation 1 addresses generation 0. Its route proof shows which certificate the sender has.
- Cost: A protocol change.
- Test: `used_routes::a_backup_from_before_a_move_or_the_code_recognizes_its_contacts`.
