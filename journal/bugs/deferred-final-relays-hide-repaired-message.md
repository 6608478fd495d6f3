# Deferred relays with a final response hid a repaired message

**Found by** a model tester, on real processes.

**Symptom.** One poll ran while all five holders were unlisted. Repair later moved the message, and every further `receive` exited with 0 without it.

**Cause.** The first poll counted as having seen every envelope, although departures made it incomplete. The relays with a final response were then asked
only once more, after k members had changed. In that visit they were deferred, and their final responses made a deferred visit seem needless.

**Fix.** No listing is final while departures may hide a message. A deferred relay that a visit would otherwise ask counts as unread.

**Cost.** While departures may hide a message, each retry asks every member, as before. In the address's last two epochs every poll does.

**Tests.** `finds_fragments_that_were_repaired_after_a_poll_without_their_holders` and
`finds_fragments_that_were_repaired_at_deferred_relays_with_a_final_response`.
