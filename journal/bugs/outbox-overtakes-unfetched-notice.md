# outbox-overtakes-unfetched-notice

- Found by: model testers.
- Symptom: A pending message went to a contact's lost phone although the notice of its move was saved: if the notice's relays failed or were deferred, and in a catch-up with connections of 8 to 14 s.
- Cause: Timers and "some relay has answered" decided when the outbox was sent. A trace of the catch-up showed that its first round deferred nearly every relay of all three addresses, and so ended as complete with 0 or 1 answers. The outbox left after 23 to 46 s, and the deferred visits took up to 10 minutes.
- Fix: Each visit records when no unlisted active relay can hide or complete an envelope. Polls and followers hold a message until every address of its recipient's mailboxes has such a record (`outbox/hold.rs`). A hold times out after an hour of polls that had a connection.
- Cost: A pending message waits up to 10 minutes for deferred relays, or over 24 in some catch-ups by routine polls that ignore `draw_poll_delay`. It waits an hour and at least three polls if n relays, k relays beside a pending envelope, or all receive guards keep failing. A poll that is interrupted at its wait sends no held message. One store write per poll with a held message. With a pending message, a routine poll asks up to two more relays after refusals for overload, and all candidates if an envelope is pending.
- Privacy: No deferred relay is asked earlier. A released put gets a random delay of up to half the poll's timeout, or 10 s at a follower, and avoids the guards of a deferred visit's phase as a reply does. This was argued, not measured.
- Rejected: `PollReport::is_complete` as the condition. It is false during an outage of the validators, for a week after a mass departure and for a fault in an unrelated mailbox, and one relay can postpone it to the end of a routine poll. A timeout by the clock alone would expire while the device is off, just before its catch-up.
- Failed attempt: The first version let two relays that claim overload hold a follower's outbox, because a routine poll of an empty mailbox asks no substitute for them.
- Failed attempt: Holding whenever k relays fail broke `reports_four_acknowledgements_as_pending_until_a_fifth_relay_returns`, because on a small network all mailboxes share them. Up to n − 1 failures now release the message if no other relay has a fragment. So it is not held if the remaining holders also lie or have lost their disks: `the_outbox_waits_for_a_notice_whose_responding_holders_all_conceal_it` is expected to fail.
- A longer run of the seeded test found two omissions: a substitute counted as a first choice, and a pending envelope was ignored between two searches for it.
- Departures: Relays that have left unrepaired hold a message for 1/24 epoch after the last departure. The first version used the hold's whole timeout, which with short epochs outlasted the drain of the simulator's seed 11104. With epochs of a day, that scenario delays retries by an hour.
- The timers remain as the earliest time of a put. They are all that delays the user's own notices, which must not wait for a mailbox that a thief or a flood controls.
- Tests: `the_outbox_waits_for_a_notice_whose_holders_refuse_fetches`, `a_catch_up_with_slow_connections_opens_a_notice_before_it_sends_the_outbox`, and the module `outbox_holds`, whose seeded test varies the mode, absence, connection time, holders' faults and a flapping link.
- Open: After the timeout, the message goes to the lost phone. The client cannot distinguish relays that hide a notice from failed relays without one, so without a timeout three relays could stop its retries. `the_outbox_waits_for_a_notice_whose_holders_fail_for_over_an_hour` is expected to fail.
