# thief-code-is-reported-as-recovery

- Found by: a model tester, by reading, and confirmed on a local network with a copy of a data directory.
- Symptom: The thief of a phone without a code ran `recover`. A follower fetched the announcement before the revocation, and said that the contact had recovered, which the manual said needs no verification.
- Cause: `is_recovery` compared only generations, also between generation 0 and a successor that any holder of it can endorse.
- Fix: It also requires one identity in both links.
- Test: `lost_devices::a_code_that_the_thief_has_created_is_not_reported_as_a_recovery`.
- Cost: An honest contact's recovery is reported as a move if its code was never seen before.
