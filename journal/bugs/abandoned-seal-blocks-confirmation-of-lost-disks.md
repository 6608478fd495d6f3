# An abandoned seal blocked the confirmation of two lost disks

**Found by** a model tester, by reading the code.

**Symptom.** The group never confirmed again. With losses that clients count, its polls would have become incomplete.

**Cause.** Only a holder remembered an abandoned seal, and only from a scan that had confirmed something. The relays with the losses were no holders.

**Fix.** Every scan of a holder records such seals, and a member that a seal blocks asks its holders.

**Cost.** One more request. Holders of such a seal skip no round until the put cutoff. A seal that is completed later passes for abandoned until their next round.

**Test.** `an_abandoned_seal_does_not_prevent_the_confirmation_of_two_lost_disks`.
