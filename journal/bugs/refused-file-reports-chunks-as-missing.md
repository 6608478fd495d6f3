# Fixed: A refused file's chunks are reported as missing

- **Found by:** A model tester, on real processes. The cause is from reading.
- **Symptom:** One refused file of 2 MiB beyond a stranger's share prints about 106 `missing` reports. 0.4.0 prints 17.
- **Cause:** `take_missing_messages` reports each gap without an id, and `refuse_chunks` suppresses only by id.
- **Fix:** Open. No fix has been tried.
- **Cost:** None.
- **Test:** None yet.
