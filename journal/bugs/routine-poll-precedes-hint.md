# A routine poll before a hint called itself complete

**Found by** the simulator, with seed 60264.

**Symptom.** A poll 22 ms after a displaced save missed the message. If a later message had revealed its sequence number, such a poll also reported it as missing.

**Cause.** Until the hint arrives, the first relays answer as for an empty mailbox. Three relays need not intersect five holders among fourteen.

**Fix.** A routine poll that relies on hints for any address, or omits an epoch that has opened early, is not complete. It has no `retry_deadline`, which
distinguishes it from a poll that failed. A gap whose deadline is newer than the last full poll makes the next poll of its mailboxes a full one.

**Cost.** A program that used `is_complete` to detect a failed routine poll must test `retry_deadline`. Each gap costs one full poll.

**Rejected.** Acknowledging a displaced put only after its hint was accepted. The first relays are usually down at that time, so the wait needs a timeout, which reopens the gap.

**Tests.** `possible_holders::a_routine_poll_before_the_hint_of_a_displaced_message_is_incomplete` and
`a_routine_poll_does_not_report_a_displaced_message_as_missing_before_its_hint`.
