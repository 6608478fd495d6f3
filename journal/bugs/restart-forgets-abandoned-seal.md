# Fixed: A restart makes an abandoned seal prevent confirmations

- **Found by:** A model tester, on real processes, in 2 of 2 runs.
- **Symptom:** An interrupted send leaves two fragments. Their holders restart while two other members leave, and a third leaves later. `receive` then exits with 3, by reading until the epoch expires.
- **Cause:** `abandoned_seals.rs` keeps its findings only in memory. With two absent members, a new scan cannot tell two indexes from the rest of a saved envelope.
- **Fix:** Open. No fix has been tried. It needs a durable mark on the slot.
- **Cost:** None.
- **Test:** `a_restart_of_its_holders_does_not_make_an_abandoned_seal_prevent_confirmations` is expected to fail.
