# A late put barred a new holder from helping

Simulator seed 5368 found a token with k holders that was never repaired.

**Cause.** A relay was granted one index, and the sender's put of another arrived before the repair ended. An operator
with two indexes cannot be a helper.

**Fix.** A relay reserves the index before it asks for terms, and refuses puts of another.

**Cost.** The sender must use another relay. The reservation is in memory, so a restart between the grant and the put
still has the old result.

**Test.** `a_late_put_during_a_repair_does_not_bar_the_new_holder_from_helping`, which failed without the fix.
