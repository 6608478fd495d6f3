# Fixed: a long revocation log gave a thief the contact's name

- **Found by:** A model tester, with 101 contacts and 4,200 missed entries.
- **Symptom:** `receive` showed a revoked device's message under the contact's name, for good.
- **Cause:** The lookups ran one after another, and at the deadline or the first failure the envelope was opened with unknown statuses, which counted as not revoked.
- **Fix:** Sixteen lookups run at a time. While one is missing, the envelope stays at its holders and the poll is incomplete. Each proof is stored, so short polls add up. Cover is treated alike.
- **Cost:** After more than 4,096 missed entries, a short poll can deliver nothing until the proofs are complete. If no guard serves the log at all, envelopes are still opened with the stored one.
- **Test:** `no_envelope_is_opened_before_the_lookups_however_short_the_polls_are`.
