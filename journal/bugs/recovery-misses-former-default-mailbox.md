# recovery-misses-former-default-mailbox

- Found by: a model tester, by reading, and confirmed on a local network with a copy of a data directory.
- Symptom: The backup preceded the code, and another mailbox had become the default in between. `recover` printed *Recovered*, and the phone kept its name and its messages at the contacts of the former default.
- Cause: A mailbox's successor depends on whether it was the default at `recovery create`, and the backup assumed that its own default was. `recover` also stored that guess before it had asked the log, so a repeat could not tell it from a fact.
- Fix: It revokes both candidates, and stores the code in the transaction that replaces the keys. A rule that does not depend on the default would stop the code alone from recovering it.
- Test: `recovery::a_backup_from_before_the_code_revokes_a_mailbox_that_has_since_ceased_to_be_the_default`.
- Cost: One more entry and token for a backup without a code. That mailbox still gets the other's identity, as `docs/identities.md` states.
