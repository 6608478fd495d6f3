# Fixed: the earlier procedure for a lost phone stopped at the second mailbox

- **Found by:** A model that tested the upgrade from 0.3.0.
- **Symptom:** The first `mailbox retire` created a recovery code, the second failed without it, and the lost phone still received.
- **Cause:** The recovery of one mailbox installs the code for all of them.
- **Fix:** In a store without a code, that command recovers every mailbox of the backup. The later ones are then plain moves.
- **Cost:** The revocations are simultaneous, which can link the identities. `recover --mailbox` still takes one at a time. Still open: a script that discards the first command's output loses the new code.
- **Test:** `the_immediate_retirement_in_a_backup_without_a_code_recovers_every_mailbox`.
