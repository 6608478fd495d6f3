# upgrade-ignores-move-to-former-mailbox

- Found by: a model tester.
- Symptom: After the upgrade from 0.1.0, a move back was ignored, a second move was a conflict, and waiting messages came from a stranger.
- Cause: The migration recorded moves as replaced links and dropped `moved_from`.
- Fix: It keeps both, and version 1 envelopes count until the first complete poll.
- Test: Only the testers' scripts; the project has none yet.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
