# `relay status` counted receipts twice after a crash

- **Found by:** A model, with `tools/promise-check`: a relay "had 49 receipts of a key, and was paid for 38".
- **Symptom:** A relay returned with an old disk, and was killed 35 s later. Its count rose from 38 to 49 until it built the claim. No pay was lost.
- **Cause:** A checkpoint leaves its journal slots in the file, and a start replayed each receipt that no tombstone log recorded. None records one
  whose tombstone had expired before the checkpoint, or whose checkpoint was interrupted between the two logs.
- **Fix:** A start compares the replayed receipts with the end of their log. It writes those that it finds again in place, because the last append may
  not be durable, and does not append them.
- **Cost:** For each key with journaled receipts, a start reads as many records plus 2,048 (1.4 MB), and may synchronize the log once.
- **Test:** `a_restart_repeats_no_receipt_that_was_logged_after_its_tombstone_expired`, `a_crash_at_any_operation_of_a_checkpoint_neither_repeats_nor_loses_a_receipt`.

## After a disk error

A journal slot that was unreadable at a start or a checkpoint, an unreadable end of the log, or a failure to synchronize it still added a second or an empty record.

- **Rejected on paper:** Dropping the repetition, which shifts the positions that a claim refers to, and can lose a receipt whose first record is not durable. Counting at every
  start, which reads about 4 GB at a fleet relay.
- **Fix:** Each of those errors makes the maintenance count that key's distinct tokens, and leaves a marker for later starts.
- **Cost:** Up to two scans of that key's log per error and per start. The count is too high until the next maintenance, within 4 s per key. A repetition that an
  earlier release has logged has no marker, and is counted until its claim.
- **Tests:** `a_journal_slot_that_becomes_readable_after_a_restart_repeats_no_receipt`, `counts_each_receipt_once_after_any_read_or_synchronization_errors`.
