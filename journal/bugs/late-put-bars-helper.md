# A late put barred a new holder from helping

Simulator seed 5368 found a token with k holders that was never repaired.

**Cause.** A relay was granted one index, and the sender's put of another arrived before the repair ended. An operator
with two indexes cannot be a helper.

**Fix.** A relay reserves the index before it asks for terms, and refuses puts of another.

The first fix kept the reservation in memory, so a restart between the grant and the put had the old result. It is now appended
to `reservations-EPOCH.log` before the first request.

**Cost.** The sender must use another relay. A batch of repairs in an epoch that still accepts puts takes one more `fdatasync`. If that
append fails, the repair continues with the reservation in memory only, since a full disk may have a free slot.

**Tests.** `a_late_put_during_a_repair_does_not_bar_the_new_holder_from_helping` and
`a_relay_that_restarts_during_a_repair_refuses_a_late_put_of_another_index`.
