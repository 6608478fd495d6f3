# Fixed: A copy of a disk without its bad sector ends a reported loss

- **Found by:** A model tester, on real processes, in 2 of 2 runs.
- **Symptom:** Three holders are down. The other two report read errors, and restart with that slot zeroed. `receive` exits with 0 without the message.
- **Cause:** `record_read_error` is not durable, because a restart normally detects the error again, and a zeroed slot looks free.
- **Fix:** Open. No fix has been tried.
- **Cost:** None.
- **Test:** `a_reported_read_error_outlasts_a_copy_of_the_disk_without_that_slot` is expected to fail.
