# A node starts on the files that its volume had hidden

- **Found by:** A model tester, on real processes.
- **Symptom:** With its volume unmounted, a relay started on the stale copy of `state/` in the mount point, without a warning.
- **Cause:** The locations were compared only if the directory was empty.
- **Fix:** They are always compared.
- **Cost:** An operator who moves `state/` from a volume to the data directory's file system must remove `state.location`, as the error says.
- **Test:** `refuses_the_files_that_the_volume_has_hidden`.
