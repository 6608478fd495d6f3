# concurrent-sends-stall-daemon

- Found by: a model tester.
- Symptom: Many concurrent sends stalled the daemon.
- Cause: Each waiting send redeemed for itself.
- Fix: One redemption serves the sum of the waiting calls' demands.
- Test: `tokens::concurrent_sends_share_their_redemptions`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.

## The same symptom after the new identity

- Cause, from a profile: Each waiting send checks twice a second that its message is still queued. That check now resolves the destination, with two curve operations under the store's lock.
  The checks of 3,200 sends took 60% of the daemon's CPU time, and left the others no turn at the store.
- Fix: One client makes at most 200 such checks a second, in turn. Each seal still has its own.
- Result: The script had saved 165, 924 and 1,187 of 3,200 messages within its 30 s. In one run with the fix, all were saved in 15 s. The machine was busy in all four.
- Cost: With over 100 waiting sends, one that another process withdraws ends later: after 5 s with 1,000.
- Test: `a_thousand_waiting_sends_check_the_outbox_200_times_a_second_and_all_notice_their_withdrawal`.
