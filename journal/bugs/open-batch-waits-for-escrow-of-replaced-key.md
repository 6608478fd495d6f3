# open-batch-waits-for-escrow-of-replaced-key

Found by a model that read the code, after a recorded history in which one user's redemptions hung after an issuer's restore.

- Symptom: a client with an open batch for a key that is two or more epochs old drew no token until that key expired, if the
  key's escrow was used. A restore causes that, because it counts the recovered debits against every key.
- Cause: the issuer answered `Overloaded`, but tops up no such key. The client repeats an overloaded batch before any other.
- Fix: once a newer key is published, the answer is `UnknownIssuerKey`, so the client drops the batch. A paid batch is still signed.
- Cost: a batch whose digests the restore has lost stays debited.
- Test: `finally_refuses_a_batch_for_a_replaced_key_whose_escrow_is_used`.
- Not explained: the recorded hang lasted 15 minutes, and its keys expired after 140 s.
