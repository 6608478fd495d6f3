# contact-added-after-retirement-is-never-told

- Found by: a model tester, on release 0.4.0.
- Symptom: A contact that was added after a retirement kept writing to the retired mailbox.
- Cause: Only a route that had been acknowledged was announced again.
- Fix: `record_used_route` announces the conversation's route at any mismatch, if the peer has consent.
- Cost: A token per announcement.
- Test: `used_routes::a_contact_that_is_added_after_a_retirement_is_told_once_it_writes_to_the_retired_mailbox`.
