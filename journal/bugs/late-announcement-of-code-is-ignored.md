# late-announcement-of-code-is-ignored

- Found by: a model tester, by reading, and confirmed on a local network with a copy of a data directory.
- Symptom: Bob ran `recovery create`, lost the phone, and recovered with the code alone. Alice fetched the announcement of the code only then. She kept writing to the phone, and Bob's new device was a stranger. Fetched earlier, the same envelope locked the phone out.
- Cause: The endorsement in a revoked device's envelope was skipped, so the result depended on the order of an envelope and a log entry. The code alone cannot revoke generation 0, so nothing else stopped her.
- Fix: The endorsement counts for a contact that is still at an unrevoked generation 0, whether or not its successor's device is revoked. It is a conflict if that successor has already written as a stranger.
- Test: `lost_devices::the_announcement_of_a_code_counts_even_if_it_is_fetched_after_the_revocation`.
- Cost: None: a holder of generation 0 could already hold those messages. A contact that fetches no such envelope stays unprotected, which the threat model now states.
