# A block just before a recovery ends no membership

- **Found by:** A model tester, on real processes.
- **Symptom:** Bob blocked the administrator and recovered before she polled. He had left, but all others listed him, and their copies stayed `pending`. Her block before her own
  recovery likewise left him a member.
- **Cause:** The end of a membership from a revoked device is ignored. A blocked contact gets only one such message, and none from a revoked mailbox.
- **Fix:** A recovery repeats an end that relays may still hold. It is sealed without a route, also from a revoked mailbox.
- **Cost:** One token. The blocked contact gets the new certificate, and no mailbox.
- **Test:** `a_block_ends_a_membership_even_if_a_recovery_follows_before_the_other_end_polls`.
