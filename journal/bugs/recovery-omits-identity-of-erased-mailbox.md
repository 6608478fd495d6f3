# recovery-omits-identity-of-erased-mailbox

- Found by: a model tester, on release 0.4.0.
- Symptom: After a retirement, a contact's removal and the mailbox's erasure, `recover` left an identity unrevoked, and the lost device read its new messages.
- Cause: An identity was deleted once it had no mailbox or conversation, although it had signed a route to a mailbox in use.
- Fix: The table of issued routes decides which identities are kept, and which ones `recover --mailbox` covers.
- Cost: `--mailbox` also covers a mailbox to which a contact was moved only for a time.
- Test: `used_routes::a_recovery_revokes_an_identity_whose_only_route_is_that_of_a_removed_contact`.
