# Fixed: adding a voucher failed with the overload of another voucher

- **Found by:** A tester (a model), on real processes, after [the previous fix](overloaded-issuer-queues-every-redemption.md).
- **Symptom:** A daemon had 40 pending messages while the issuer withheld lost debits from its voucher. `voucher.add` with a voucher that could pay took 89 to 121 s and returned "the node is overloaded".
- **Cause:** A redemption listed the vouchers before it waited for the lock, so it retried only the old one for another 60 s. The new voucher's refill waited behind it, and inherited its failure.
- **Fix:** A redemption lists the vouchers under the lock, and a voucher that its issuer confirms clears the recorded overload.
- **Cost:** None. Adding a voucher still waits for the redemption in progress, which retries for up to 60 s.
- **Test:** `a_new_voucher_pays_while_redemptions_wait_for_an_overloaded_one`.
