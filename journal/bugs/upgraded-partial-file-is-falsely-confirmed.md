# Fixed: A file that 0.4.0 has partly fetched stays confirmed after its erasure

- **Found by:** A model tester, on real processes. The cause is from reading.
- **Symptom:** 0.4.0 fetches a part of a saved file. The recipient upgrades and runs `history clear`. The sender has `confirmed`, `resend` is refused, and the file never arrives.
- **Cause:** 0.4.0 acknowledged the descriptor on arrival, and the migration keeps that.
- **Fix:** Open. No fix has been tried.
- **Cost:** None.
- **Test:** None yet.
