# A relay whose disk once filled refused puts for good

A model tester found that a relay whose waiting fragments had filled its file system refused every put for over 20
epochs after their delivery, and earned almost nothing.

**Cause.** A deletion turns a slot into a journal record. Only a checkpoint freed such slots, and it needed the space
that the slot file held.

**Fix.** Claims read journaled receipts, and a journal record is erased once its tombstone has expired and its receipt
has settled.

**Cost.** Such a relay still refuses puts, with `/health` at 503, until those receipts settle. A reserve for checkpoints
was considered and not built: the logs take 63% of the space of the slots that they free, and the slot file shrinks only
at its end, so a reserve would only postpone the same state.

**Test.** `a_slot_file_that_has_filled_its_disk_accepts_puts_again`, which failed without the fix.
