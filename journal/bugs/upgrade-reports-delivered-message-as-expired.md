# upgrade-reports-delivered-message-as-expired

- Found by: a model tester.
- Symptom: A message that was delivered under 0.1.0 showed `expired`, although its recipient had replied since the upgrade.
- Cause: It has no sequence number, so no reply can confirm it.
- Fix: It stays `unconfirmed`. Version 0.1.0 recorded nothing from which a confirmation could be proven.
- Test: `a_message_that_version_1_saved_does_not_expire`.
- Cost: Such a message never reaches a final state.
