# damaged-backup-blames-passphrase

- Found by: a model tester.
- Symptom: A damaged backup was reported as a wrong passphrase.
- Cause: Damage in the key header cannot be told from a wrong key.
- Fix: Backups of version 3 end with a checksum. Earlier files keep the ambiguity.
- Test: `store::a_damaged_backup_is_not_blamed_on_the_passphrase`.
- Cost: A new backup format, which earlier releases cannot read.
