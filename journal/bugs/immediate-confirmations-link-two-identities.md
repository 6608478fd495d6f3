# Immediate confirmations link two identities

- **Found by:** A tester (a model), by reading.
- **Symptom:** `confirmations NAME immediate` applied to every identity that the contact writes to, which it could measure.
- **Cause:** The setting was stored by contact.
- **Fix:** It is stored by conversation. The upgrade keeps it for the conversation of replies.
- **Cost:** None.
- **Test:** `immediate_confirmations_apply_only_to_the_identity_that_has_chosen_them`.
