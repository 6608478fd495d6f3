# recovery-of-other-mailbox-cancels-repeats

- Found by: a model tester, on release 0.4.0.
- Symptom: `recover --mailbox` ended the repeats of every identity.
- Cause: `start_new_streams` had no scope.
- Fix: It closes only the streams of the recovered identities.
- Cost: None.
- Test: `successions::the_recovery_of_another_mailbox_cancels_no_repeat`.
