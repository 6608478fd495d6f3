# A contact that is added after a restore keeps a mailbox that the backup lacks

- **Found by:** Seeds 767 and 901 of `convergence::routes`.
- **Symptom:** Bob moved Alice, restored an earlier backup, and removed and added her before his report had left. Her saved messages were lost until he wrote.
  The same held if his backup lacked her.
- **Cause:** Only the conversations that existed at `contact list` were told the restored route.
- **Fix:** A conversation that `contact add` accepts in a restored mailbox gets the same report. Remembering the removed contacts instead would leave a trace of them, and
  would miss those that the backup lacks.
- **Cost:** One token per contact that is added to a restored mailbox of a reporting identity. That contact's device gets the route before the user has written.
- **Tests:** `a_contact_that_is_removed_and_added_just_after_a_restore_reaches_the_restored_mailbox`, `a_contact_that_the_backup_lacks_reaches_the_restored_mailbox_once_its_link_is_added`.
  The property test no longer writes to avoid this.
- **Second fix:** A model tester showed the same loss with `contact accept` and `contact rename`, which now report too
  (`a_stranger_of_the_backup_reaches_the_restored_mailbox_once_it_is_named`).
