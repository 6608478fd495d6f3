# A refused file's chunks were reported as missing

- **Found by:** A model tester, on real processes.
- **Symptom:** One refused file of 2 MiB beyond a stranger's share prints about 106 `missing` reports. 0.4.0 prints 17.
- **Cause:** A refused chunk left a gap in its stream, and only the reports with an id were suppressed.
- **Fix:** Each part names its chunk's number, which the stream now records as missing only for the sender.
- **Cost:** One more write of the stream per refused part.
- **Test:** `a_refused_file_is_reported_only_by_its_notice`.
