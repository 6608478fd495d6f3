# A replaced link lost a file in transit

- **Found by:** A model tester, at f4fde224.
- **Symptom:** The recipient had 248 of 257 chunks for good.
- **Cause:** Chunks were stored per identity, and discarded as duplicates per device.
- **Fix:** A part of a file is a duplicate only while the receiving identity has it, or has completed the file. A `resend` sends every chunk, and gives a confirmed one a new number. Descriptors are withheld per identity too. Otherwise one without chunks would be acknowledged if another identity had shown its file, which links the two.
- **Cost:** 16 bytes of hash per received file, kept like its delivered id.
- **Test:** `one_resend_completes_a_file_of_which_the_recipient_has_erased_acknowledged_chunks`, and the seeded `a_saved_file_arrives_once_and_after_an_erasure_needs_at_most_one_resend`. Also `a_file_that_one_identity_has_shown_is_confirmed_by_another_only_with_its_chunks_and_is_shown_once`.
