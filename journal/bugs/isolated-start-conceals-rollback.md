# Fixed: A relay that started without peers did not detect its rollback

- **Found by:** A model tester, on real processes, in the change that made losses count as absent holders. No release had it.
- **Symptom:** Two holders restarted from a backup and reached no peer for longer than the backup's age. With the other three down, `receive` exited with 0 without the message.
- **Cause:** The store's version rose from the start, and overtook what the peers remembered.
- **Fix:** It rises only after relays of k operators have sent a packet.
- **Cost:** By reading, a rollback still goes undetected if k such relays are isolated with the restored one.
- **Test:** `detects_a_rollback_after_a_start_without_peers` fails without the fix.
