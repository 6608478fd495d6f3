# recovered-stream-is-flagged-as-forged

- Found by: a model tester, on real processes.
- Symptom: After both sides had recovered, every message of one side's new device had `may_be_forged`.
- Cause: Its announcement had arrived in a revoked mailbox, which opened its stream without a generation. The next header took that stream for an earlier device's.
- Fix: A stream without a generation is never disowned. Its messages are flagged anyway.
- Test: `lost_devices::the_messages_of_a_recovered_contact_are_not_flagged_after_the_recipients_own_recovery`, which failed without the fix.
