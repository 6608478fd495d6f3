# receipt-signature-is-not-verified

- Found by: a model that compared the documents.
- Symptom: docs/credit.md says that a relay refuses an invalid receipt. It stored one with an invalid signature, and counted it as pending credit.
- Cause: The check was deferred to the claim to save CPU time.
- Fix: The mailbox service verifies the signature. The claim still does too, for receipts that 0.2.0 stored. Cost: one Ed25519 verification per receipt.
- Second fix: That verified every receipt twice, once in the rollover. Only the claim verifies the signature now, and `relay status` and the document say so.
  A recipient gains nothing from an invalid signature that it would not gain by sending no receipt.
  Tombstones joined the batch of the authorizations in the same change. Its gain in CPU time was not measured by itself.
- Test: `gives_the_claim_worker_no_receipt_with_an_invalid_signature`.
