# Short polls downloaded much of a backlog again

- **Found by:** A model tester, at f4fde224.
- **Symptom:** After the first fix, polls of 10 s still took 1.7 times the bytes of one long poll.
- **Cause:** Each ended with seconds of pages and acknowledgements in flight, and the next took the half-erased envelopes for lies.
- **Fix:** See [Backlogs in short polls](../interrupted-backlogs.md).
- **Cost:** The same page has it.
- **Test:** `short_polls_download_a_backlog_little_more_than_once`.
