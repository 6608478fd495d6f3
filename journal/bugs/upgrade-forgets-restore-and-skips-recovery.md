# Fixed: the earlier procedure for a lost phone locked nobody out after an upgrade

- **Found by:** A model that tested the upgrade from 0.3.0.
- **Symptom:** After a restore under 0.3.0 and an upgrade, `mailbox retire --move-to --immediately` made a plain move and exited with 0.
- **Cause:** Only a restored mailbox turns that command into a recovery, and 0.3.0 does not record a restore.
- **Fix:** For a mailbox from format 3 or earlier, in a store without a code, the command fails and names both ways on. Running a recovery instead was rejected: the same command is the procedure against an abuser, and a recovery without a code gives every contact a conflict.
- **Cost:** A script that uses it against an abuser must run `recovery create` first.
- **Test:** `an_upgraded_store_refuses_the_earlier_procedure_for_a_lost_device_until_it_has_a_code`.
