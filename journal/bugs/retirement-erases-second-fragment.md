# A retirement erased a token's second fragment

**Found by** a model tester, on real processes.

**Symptom.** A message was lost after one retirement and n − k failures.

**Cause.** The hand-over checked only the index in the inventory, which has one per token.

**Fix.** It waits until a counted holder has each stored index.

**Cost.** On a list without a free relay, that retirement waits for the delivery, a new member or the expiry.

**Tests.** `a_retiring_relay_hands_over_the_second_fragment_of_a_token`.
