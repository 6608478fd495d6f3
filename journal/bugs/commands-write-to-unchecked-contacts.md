# A command for one contact writes to unchecked ones

- **Found by:** A tester (a model), with the script `identity/move-after-restore-writes-to-unchecked-contacts` and
  `teams/confirmations-command-sends-before-contact-check`.
- **Symptom:** After `restore`, `mailbox move` and `confirmations` sent the pending instructions of all contacts, although the backup may predate a
  block.
- **Cause:** Only polls and followers skipped unchecked conversations.
- **Fix:** [The consent gate](../consent.md) holds every message of an unchecked conversation. A command that writes to a contact checks that one.
- **Cost:** `mailbox retire --move-to` after a restore exits with 3 until `contact list`, and `retry_outbox` sends no message of the backup before
  that.
- **Test:** `no_command_for_one_contact_writes_to_another_that_is_unchecked`.
