# repeated-recovery-revokes-printed-link

- Found by: a model tester, on real processes.
- Symptom: `recover` timed out and printed a link. A poll then had the revocation certified, and the repeated command revoked that link.
- Fix: A recovery lasts until a call has reported its success, for up to a day. Without that limit, a recovery after a second loss would replace no key.
- Test: `recovery::a_repeated_recovery_keeps_the_link_that_a_poll_has_certified_within_a_day`, which failed without the fix.
