# Fixed: A restart makes an abandoned seal prevent confirmations

- **Found by:** A model tester, on real processes, in 2 of 2 runs.
- **Symptom:** An interrupted send leaves two fragments. Their holders restart while two other members leave, and a third leaves later. `receive` then exits with 3, by reading until the epoch expires.
- **Cause:** `abandoned_seals.rs` kept its findings only in memory. With two absent members, a new scan cannot tell two indexes from the rest of a saved envelope.
- **Fix:** The store keeps the marks in the file `abandoned-seals`. A mark that lasts can also become stale, so [a sender removes it](stalled-send-passes-for-abandoned-seal.md).
- **Cost:** One small file is replaced when a mark changes.
- **Test:** `a_restart_of_its_holders_does_not_make_an_abandoned_seal_prevent_confirmations`.
