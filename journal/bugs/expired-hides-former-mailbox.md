# `expired` hides `former_mailbox`

- **Found by:** A tester (a model), with the script `identity/expired-hides-former-mailbox`.
- **Symptom:** A message stayed `expired`, which promises a repeat, although its recipient had moved, so that none could follow.
- **Cause:** The expiry was tested before the peer version.
- **Fix:** The peer version is tested first, and the change is reported.
- **Cost:** None.
- **Test:** `an_expired_message_is_not_repeated_to_another_route_or_generation`, which expected `expired`.
