# follower-sends-outbox-to-lost-phone

- Found by: a model tester, on real processes.
- Symptom: A daemon sent a pending message to a contact's lost phone although the notice of its move was waiting: after an outage of up to 70 s, and at its start if the conversation was not in its oldest mailbox.
- Cause: The outbox skipped its poll if any mailbox's last round had been answered.
- Fix: A follower polls before its first attempt for a message or an undelayed notice, and after each attempt that the network or the store failed.
- Cost: A routine poll, which concurrent retries share, and up to 20 s before each such attempt.
- Test: `crossed_moves::a_followers_outbox_waits_for_an_announcement_after_a_brief_outage_and_in_a_later_mailbox`.
- The outbox still proceeded after an incomplete poll: see [outbox-overtakes-unfetched-notice](outbox-overtakes-unfetched-notice.md).
