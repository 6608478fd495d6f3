# Nothing repeated the erased chunks of a file in transit

- **Found by:** A model developer, while fixing [their loss](history-clear-loses-file-in-transit.md).
- **Symptom:** After `history clear`, `contact remove` or a restore during a download, the file arrived only if its sender ran `resend`.
- **Cause:** The erased chunks stayed acknowledged, and no header could tell a withheld descriptor from one that was not fetched yet.
- **Fix:** After a complete poll, the descriptor of an incomplete file is in the missing ranges. If the same header leaves no chunk unconfirmed, its sender repeats them all, within the limits of the descriptor's repeats. After a recovery or a new link nothing is repeated, as for any message.
- **Cost:** The whole file again, at most three times within its retention, and one token beside a lost chunk. The sender learns that its recipient has erased a part.
- **Test:** `erased_chunks_are_repeated_without_a_resend`, `the_chunks_of_an_interrupted_send_are_repeated_after_their_erasure`, `a_lost_chunk_is_repeated_without_the_others`.
