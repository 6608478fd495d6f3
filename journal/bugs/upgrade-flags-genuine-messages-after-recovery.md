# upgrade-flags-genuine-messages-after-recovery

- Found by: a model tester.
- Symptom: Under 0.4.0, Bob writes to Alice, restores a current backup, writes again, restores again, and runs `recover`. Alice fetches both messages before the upgrade, and the announcement after it. His message from before the first restore then has `may_be_forged`, even after further texts in both directions. If she fetches the announcement before the upgrade, it has no flag.
- Cause: An announcement of 0.4.0 has no vouched streams, and its header names only the end of the last one. Only control messages carry the statement.
- Fix: The upgrade of Bob's store makes a control message follow his next message in each such conversation, for a token. Until then the flag stays: inferring the earlier streams from
  their order of arrival is what let a thief's messages pass in 0.4.0, and an upgrade sends nothing by itself.
- Test: `the_first_message_after_an_upgrade_vouches_for_the_streams_that_an_announcement_has_omitted`. A text stands for the announcement of 0.4.0.
