# `/health` forgets a full file system

- **Found by:** A model tester, on real processes.
- **Symptom:** After a restart, 8 of 8 relays on a full file system answered 200.
- **Cause:** The relay knew only its last failed put, in memory, and gets no put in two of three epochs.
- **Fix:** Under 256 KiB of available space is a fault. A test write was rejected, because it wears the disk and takes the last blocks. Exhausted inodes or quotas
  still show only through a failed write.
- **Cost:** One `statvfs` per health check.
- **Test:** `is_unhealthy_after_a_restart_on_a_full_file_system`.
