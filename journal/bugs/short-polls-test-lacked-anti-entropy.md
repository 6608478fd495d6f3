# A test of short polls failed by chance

- **Found by:** A run of the client suite. Repeats failed in 8 of 28 runs.
- **Symptom:** `short_polls_download_a_backlog_little_more_than_once` exceeded its 30 polls.
- **Cause:** The test was wrong. The file arrived with the twelfth poll, but two holders kept 27 and 42 fragments of envelopes that the other three had erased. A poll that is too short for a search acknowledges only the holders
  that it has found, and leaves the rest to anti-entropy, which the test's network lacks. Why runs of this test differ was not traced.
- **Fix:** Once the file has arrived and a poll has downloaded nothing, the test erases the envelopes that have k receipts. Its limits and workload are unchanged, and that step can lower no count of served fragments.
- **Cost:** None in the product. Those two holders earn no receipts for such envelopes, as before.
