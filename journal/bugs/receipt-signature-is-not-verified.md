# receipt-signature-is-not-verified

- Found by: a model that compared the documents.
- Symptom: docs/credit.md says that a relay refuses an invalid receipt. It stored one with an invalid signature, and counted it as pending credit.
- Cause: The check was deferred to the claim to save CPU time.
- Fix: The mailbox service verifies the signature. The claim still does too, for receipts that 0.2.0 stored. Cost: one Ed25519 verification per receipt.
- Test: `erases_an_envelope_but_refuses_its_receipt_for_another_relay`.
