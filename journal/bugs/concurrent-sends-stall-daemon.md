# concurrent-sends-stall-daemon

- Found by: a model tester.
- Symptom: Many concurrent sends stalled the daemon.
- Cause: Each waiting send redeemed for itself.
- Fix: One redemption serves the sum of the waiting calls' demands.
- Test: `tokens::concurrent_sends_share_their_redemptions`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
