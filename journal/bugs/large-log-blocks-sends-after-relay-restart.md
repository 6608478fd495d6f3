# Fixed: restarted relays' proofs were refused as old

- **Found by:** A model tester.
- **Symptom:** With over 4,096 entries, no validators and restarted relays, a message to a new contact stayed `pending`.
- **Cause:** A relay saves only the first certificate of its entries, and a client refused an absence whose certificate was older than its cursor's.
- **Fix:** An absence from exactly the cursor's entries is accepted at any age.
- **Cost:** None.
- **Test:** `a_proof_with_an_older_certificate_of_the_same_entries_is_accepted`.
