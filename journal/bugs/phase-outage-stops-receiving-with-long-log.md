# Fixed: one missing proof stopped the delivery of all messages

- **Found by:** A model that tested the revocation log.
- **Symptom:** With over 4,096 entries, the relays of the phase that serves proofs down, and one new contact, no contact's message was delivered.
- **Cause:** A failed lookup left every envelope at its holders, and cancelled the other lookups.
- **Fix:** Only an envelope whose own sender has an unknown status stays pending, with its fragments stored. A substitute phase for proofs was rejected: its relays store the epoch or are the guards, so they could relate the id to a put or an IP address.
- **Cost:** Each fetch with an envelope first waits for the failing lookup. That contact's messages wait for the phase. A pending envelope is not acknowledged, so half of the cover is not either while a lookup fails. A later poll's repeated lookup can still show the guard that one is pending.
- **Test:** `a_missing_proof_delays_only_the_messages_of_its_contact`.
