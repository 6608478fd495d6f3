# delivered-message-is-missing-in-other-mailbox

- Found by: a model, by reading the code.
- Symptom: An incomplete seal was reported as `missing` at its expiry, although another mailbox had delivered its message.
- Cause: The report relied on the deletion of superseded seals, which must not depend on another mailbox.
- Fix: The report, which no other party sees, tests the keys of all mailboxes and omits opened envelopes. Cost: one hash per key and expired seal.
- Test: `superseded::an_expired_seal_is_not_missing_if_another_mailbox_has_delivered_its_message`.
