# Fixed: A copy of a disk without its bad sector ends a reported loss

- **Found by:** A model tester, on real processes, in 2 of 2 runs.
- **Symptom:** Three holders are down. The other two report read errors, and restart with that slot zeroed. `receive` exits with 0 without the message.
- **Cause:** `record_read_error` was not durable, because a restart normally detects the error again, and a zeroed slot looks free.
- **Fix:** The metadata lists the unreadable slots. A start that finds one of them empty records a permanent loss. One that has recovered is no loss, so a transient error at four members does not stop their group.
- **Cost:** The metadata has room for 48 slots. With so many, every restart is a loss, which takes about two minutes to confirm.
- **Test:** `a_reported_read_error_outlasts_a_copy_of_the_disk_without_that_slot`.
