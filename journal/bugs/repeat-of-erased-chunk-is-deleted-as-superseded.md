# The repeat of an erased chunk was deleted as a superseded seal

- **Found by:** The seeded test of files, at seed 132, while the loss of erased chunks was being fixed.
- **Symptom:** A `resend` was saved, and its chunks were deleted unread.
- **Cause:** The tag key of a complete chunk outlived the chunk, so an envelope that a fetch had seen with fewer than k fragments counted as an earlier seal.
- **Fix:** Erasing an incomplete file deletes the tag keys of its identity's mailboxes. Only the envelope that completes a part of a file stores a key.
- **Cost:** An incomplete seal of an earlier message to that identity, if first seen afterwards, stays until it expires, and can then be reported as `missing`.
- **Test:** `the_repeat_of_an_erased_chunk_is_not_deleted_while_it_lacks_fragments`.
