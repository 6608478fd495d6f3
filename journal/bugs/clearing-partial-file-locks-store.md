# `history clear` during a download locked the store for two minutes

- **Found by:** A model tester, at f4fde224.
- **Symptom:** A concurrent `send` failed after 20 s.
- **Cause:** Each incomplete chunk's deletion decrypted three whole tables.
- **Fix:** One pass serves all messages, and none is made if no part waits for its acknowledgement.
- **Cost:** None.
- **Test:** `clearing_incomplete_chunks_lists_the_acknowledgements_once`.
