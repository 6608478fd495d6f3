# lost-phone-check-gets-no-confirmation

- Found by: a model tester, on real processes.
- Symptom: A contact that had moved since the backup followed the procedure for a lost phone, but never confirmed its final message, so `contact list` kept the mark.
- Cause: The request arrived as a stranger's, and was dropped when the move merged that stranger.
- Fix: The merge passes the requests on.
- Cost: The confirmation's token, and one scan of the recent messages per merge.
- Test: `moves::a_request_for_a_confirmation_is_answered_once_a_move_identifies_its_sender`.
