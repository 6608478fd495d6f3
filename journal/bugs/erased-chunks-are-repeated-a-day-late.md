# Erased chunks are repeated a day late

- **Found by:** A model tester.
- **Symptom:** If a chunk was missing besides the [erased ones](erased-chunks-are-not-repeated.md), the recipient's messages of that day made the sender repeat only that one.
- **Cause:** The first request used the descriptor's repeat of the epoch, and could not show an erasure yet.
- **Fix:** A header that confirms the last chunk and still lacks the descriptor causes the repeat, once per file. The chunks that a restored recipient reports as lost are repeated at the first request.
- **Cost:** One more repeat of the whole file at most. After `history clear` it can take a second message, because the first cannot be told from the loss of one chunk.
- **Test:** `erased_chunks_are_repeated_without_a_resend`.
