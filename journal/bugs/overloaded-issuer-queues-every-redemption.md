# Fixed: an overloaded issuer held a client's redemptions for a minute each

- **Found by:** A recorded history with seed 7741, after the issuer had returned with an old disk.
- **Symptom:** One daemon saved nothing for 15 minutes, its 40 pending messages had no reason, and `voucher.add` got no response.
- **Cause:** By reading: the issuer answered `Overloaded` for a voucher that its lost debits could have spent. Each pending message retried that for 60 s under one lock, so a new voucher waited behind all of them.
- **Fix:** A redemption that has waited for one which gave up on the overload fails with it, and is retried later.
- **Cost:** None.
- **Test:** `forty_redemptions_share_one_wait_for_an_overloaded_issuer`. The history is not deterministic, so its run was not reproduced.
