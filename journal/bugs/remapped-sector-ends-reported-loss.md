# A remapped sector ended a reported loss

- **Found by:** A tester (a model), on real processes with a FUSE disk.
- **Symptom:** Two holders reported a read error and restarted with it. Once the sector read as zeros, their loss ended, and `receive` exited with 0 without the message.
- **Cause:** A slot that was unreadable at the start counted as recovered if it was empty, although the metadata had recorded its error.
- **Fix:** A recorded slot that is empty is a permanent loss.
- **Cost:** A slot that was empty before its error then needs one confirmation of a repair.
- **Test:** `a_reported_read_error_outlasts_a_restart_only_if_its_sector_is_then_remapped`.
