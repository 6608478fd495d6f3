# Routine polls spent the dials that a recovery needs after an outage

- **Found by:** Reading the [limits of the recovery](../directory-recovery.md#limits).
- **Symptom:** A device polled through 64 hours offline, while all relays but one moved. Its explicit poll after the outage did not find that relay, which a new process does.
- **Cause:** The budget earns one dial a minute, and each failed poll spent it.
- **Fix:** An explicit poll with a stale directory gets back what was spent since the previous one. The poll's mode decides that, and not its priority, to which failed routine polls are promoted.
- **Cost:** An offline device that makes both kinds of poll dials up to two other relays a minute in place of one. A recent directory gets no further dial, so an overload does not either.
- **Limit:** A device that only follows, or that makes explicit polls throughout, keeps that rate. It cannot tell an outage from relays that have left silently.
- **Test:** `a_device_that_has_polled_throughout_an_outage_finds_the_last_known_relay_at_once`.
