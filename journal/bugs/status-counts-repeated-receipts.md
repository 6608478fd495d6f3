# `relay status` counted receipts twice after a crash

- **Found by:** A model, with `tools/promise-check`: a relay "had 49 receipts of a key, and was paid for 38".
- **Symptom:** A relay returned with an old disk, and was killed 35 s later. Its count rose from 38 to 49 until it built the claim. No pay was lost.
- **Cause:** A checkpoint leaves its journal slots in the file, and a start replayed each receipt that no tombstone log recorded. None records one
  whose tombstone had expired before the checkpoint, or whose checkpoint was interrupted between the two logs.
- **Fix:** A start compares the replayed receipts with the end of their log. It writes those that it finds again in place, because the last append may
  not be durable, and does not append them.
- **Cost:** For each key with journaled receipts, a start reads as many records plus 2,048 (1.4 MB), and may synchronize the log once.
- **Test:** `a_restart_repeats_no_receipt_that_was_logged_after_its_tombstone_expired`, `a_crash_at_any_operation_of_a_checkpoint_neither_repeats_nor_loses_a_receipt`.
- **Open:** A disk error during the start can still repeat a receipt in the count, and repetitions that an earlier release has logged stay in it. No fix was tried.
  Removing one while the relay runs would shift the positions that a claim refers to, and counting distinct receipts needs a scan of each whole log.
  `a_journal_slot_that_becomes_readable_after_a_restart_repeats_no_receipt` is expected to fail.
