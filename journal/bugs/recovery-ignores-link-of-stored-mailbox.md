# recovery-ignores-link-of-stored-mailbox

- Found by: a model tester, by reading, and confirmed on a local network with a copy of a data directory.
- Symptom: `recover --mailbox default --link LINK` printed *Recovered*, and left the mailbox of LINK to the thief if the backup had it.
- Cause: A link was skipped if the store had its identity, even outside the scope.
- Fix: A link adds its stored identity to the scope.
- Test: `recovery::a_link_adds_its_stored_mailbox_to_the_recovery_of_another`.
- Cost: None.
