# A file that 0.4.0 had partly fetched stayed confirmed after its erasure

- **Found by:** A model tester, on real processes.
- **Symptom:** 0.4.0 fetches a part of a saved file. The recipient upgrades and runs `history clear`. The sender has `confirmed`, `resend` is refused, and the file never arrives.
- **Cause:** 0.4.0 acknowledged the descriptor on arrival, and the migration kept that.
- **Fix:** The migration takes that number out of the acknowledged ranges, and treats the descriptor like [that of any incomplete file](erased-chunks-are-not-repeated.md).
- **Cost:** A sender that has already got the acknowledgement has `missing` only once a higher number is acknowledged, and needs a `resend`.
- **Test:** `acknowledges_a_partly_fetched_file_only_at_its_completion`, on records that the test builds.
