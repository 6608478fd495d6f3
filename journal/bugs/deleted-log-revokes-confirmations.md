# deleted-log-revokes-confirmations

- Found by: a model developer.
- Symptom: After a recipient had removed a contact or replaced its link, its next reply turned the confirmed messages of the last week into `missing`.
- Cause: The fix of `restored-recipient-cannot-get-confirmed-message`: a new log reports the same gap as a restored one.
- Fix: The last id of each deleted range stays, with its local mailbox. A gap that ends with such an id is acknowledged, and then revokes nothing. Cost: a seized phone shows in which mailbox a removed conversation was.
- Test: `conversation_logs::a_recipient_that_has_deleted_its_log_revokes_no_confirmation`.
- See also: `loss-after-removal-revokes-confirmations`.
