# Fixed: a recovery from the backed-up files undid an ejection

- **Found by:** A model that tested release 0.4.0.
- **Symptom:** After a resharing and a recovery from height 0, an ejected founding relay was active again.
- **Cause:** The credits named only the relays that the current term had removed, but a recovery can return to an earlier term.
- **Fix:** The [holdings](../restart-holdings.md) have the id of every removed relay.
- **Cost:** 32 bytes of `credits` per removed relay.
- **Test:** `a_recovery_from_the_genesis_keeps_a_removal_of_an_earlier_term`.
