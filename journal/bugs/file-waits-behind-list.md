# A short file waited behind the chunks of a list

- **Found by:** A model tester, at f4fde224.
- **Symptom:** During a send of 10 MiB to a list of 100, a file of 200 KiB to another contact was still `pending` after 30 s.
- **Cause:** Each recipient had 16 chunks in the queue of one semaphore.
- **Fix:** Only one chunk of each file waits there, so files alternate.
- **Cost:** None.
- **Test:** `a_short_file_does_not_wait_for_the_chunks_of_a_list`.
