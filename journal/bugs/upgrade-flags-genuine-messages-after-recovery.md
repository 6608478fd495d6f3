# upgrade-flags-genuine-messages-after-recovery

- Found by: a model tester.
- Symptom: Under 0.4.0, Bob writes to Alice, restores a current backup, writes again, restores again, and runs `recover`. Alice fetches both messages before the upgrade, and the announcement after it. His message from before the first restore then has `may_be_forged`, even after further texts in both directions. If she fetches the announcement before the upgrade, it has no flag.
- Cause: An announcement of 0.4.0 has no vouched streams, and its header names only the end of the last one. Only control messages carry the statement.
- Fix: None yet. Inferring the earlier streams from their order of arrival is what let a thief's messages pass in 0.4.0, and an upgrade sends nothing by itself. By the code, Bob's next control message, such as a confirmation, removes the flag.
- Test: None yet. It needs an announcement that 0.4.0 has sealed.
