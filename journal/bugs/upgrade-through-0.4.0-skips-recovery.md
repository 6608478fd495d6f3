# Fixed: a store that 0.4.0 had migrated ran the earlier procedure for a lost phone as a plain move

- **Found by:** A model that tested the upgrade.
- **Symptom:** After a restore under 0.3.0 and one command of 0.4.0, `mailbox retire --move-to --immediately` exited with 0, and the thief kept the name.
- **Cause:** Only the migration from format 3 or earlier marked the mailboxes whose restore may be unrecorded.
- **Fix:** The conversion of format 4 marks them too if the backup catalog lists `blocked_mailboxes`, which in 0.4.0 only its migration causes. Marking every store of format 4 was rejected: it would refuse a correct command in stores that 0.4.0 created.
- **Cost:** In such a store without a code, mailboxes that 0.4.0 added later also need `recovery create` before that command.
- **Test:** `a_version_4_store_refuses_an_immediate_move_only_if_it_was_migrated`.
