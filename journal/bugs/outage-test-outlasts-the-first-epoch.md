# outage-test-outlasts-the-first-epoch

- Found by: one full CI run on a heavily loaded machine. The test passed 12 of 12 reruns.
- Symptom: In `messages_flow_without_validators_and_issuer_and_no_relay_loses_its_claim_window`, Bob's first `receive` delivered the text and exited with 3, although all relays ran.
- Cause: The test was wrong, as [the founders' test](founder-test-gets-incomplete-poll.md) was. Bob's mailbox starts at epoch 0, which expires 32.2 s after the calendar's origin with epochs of 4 s.
  If the validators stop before that and his first poll follows it, an unread address has expired by the clock but not by the certified time. The clock may be ahead,
  so the poll is incomplete (`has_skipped_address`), as docs/client-library.md states. So are all later ones until a new directory arrives.
- Evidence: With the validators killed at 23 s, a first poll at 24 s exited with 0, and those at 33 s and later with 3, in release builds from before and after the day's changes.
  With the validators running, five late first polls exited with 0. In CI the message was written at least 28 s after the origin. That run logged no
  reason, so its cause is inferred from this time and the equal warning.
- Fix: The test has a further recipient, who has read her past addresses before the outage. Her poll in the outage must exit with 0. Bob still has never polled, and must get each message from
  its first poll. He may exit with 3 only if epoch 0 has expired and none of his polls was complete. The receipts are 15 instead of 10. Epochs and limits are unchanged.
- Test: With a temporary wait until epoch 8 before Bob's messages, the old assertion failed as in CI, and the new test passed. It passed twice without the wait.
- Cost: One more identity and message, which take a few seconds of the tokens' 28 s. A starved run can still [outlast those](short-epochs-fail-beside-compilers.md).
- Wrong guesses: an epoch that opens during the poll, the deferred fetch, and the day's changes. On two cores, at least 28 polls of each build right after the kill all exited with 0.
- Open: The warning says "too few relays answered" for this cause too. With epochs of 4 s, a client that polled every 5 s also got exit code 3 from about 35 s after the kill, in both builds.
  That was not traced. With longer epochs, the overdue directory makes polls incomplete before then.

At a load average of 360 Carol's poll exited with 3, and named this cause: the other clients' setup had followed her first poll, and outlasted the retention. Her poll is now the last step before the outage.
