# An interrupted recovery or join left an empty identity

- **Found by:** A model tester, at f4fde224.
- **Symptom:** The app offered a new recovery code, after which it refused the real one. A join lost its inviter and voucher.
- **Cause:** Only the page and the running client knew what the identity was for.
- **Fix:** The store records the `UnfinishedSetup`, and every page starts from it. It also keeps a restored identity without contacts from receiving.
- **Cost:** A new table.
- **Test:** `a_recovery_without_a_backup_continues_after_a_restart`. In `lockout.test.js`: "a recovery through a proxy that is down", "an interrupted lockout stays in view", and "a join keeps its code".
