# reports-setting-misses-moved-contacts

- Found by: a model tester, on release 0.4.0.
- Symptom: `mailbox reports` for a successor did not cover the contacts of the retired mailbox.
- Cause: It set only the identity of the mailbox's link.
- Fix: It sets each identity with a route to the mailbox, except one that only another mailbox's link names.
- Cost: None.
- Test: `successions::the_report_setting_of_a_mailbox_covers_the_contacts_of_its_predecessor`.
