# A retry with an old directory counted departed holders

**Found by** a model tester, on real processes.

**Symptom.** A retry reported `saved` with one fragment on running relays.

**Cause.** Its last acknowledgement raced with the directory download that would have shown the departures.

**Fix.** An upload with acknowledgements of an earlier attempt ends only with a directory that is under one interval old, or after a
synchronization with its send guard.

**Cost.** Such a retry waits for the download, and stays pending if that fails.

**Tests.** `a_retry_updates_its_directory_before_it_counts_earlier_acknowledgements`.
