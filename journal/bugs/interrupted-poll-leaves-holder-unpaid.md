# An interrupted poll leaves a holder unpaid

**Found by** a model tester: seven interrupted `receive` commands erased 3,000 fragments and left 2,999 receipts.

**Cause.** An envelope's acknowledgements are stored when it is opened, with k fragments. Within one fetch they wait for the search for the other holders. The next
fetch knew nothing of that search, and sent them at once. Anti-entropy then erased the other fragments before their holders were asked. A routine poll never asked
them at all. The first guess, a proof that follows the tombstone, needs a late holder, which gets no receipt by design.

**Fix.** Stored acknowledgements of fewer than n holders, of which none was attempted, wait until the likely holders have listed past the envelope. Cover does the same.
A fetch that times out during that wait marks them as attempted, so polls that are too short for a search still make progress.

**Cost.** The poll after an interruption asks seven relays, and the k holders serve those envelopes again.

**Test.** `acknowledgements::interrupted_polls_pay_every_holder`, with 32 seeds.
