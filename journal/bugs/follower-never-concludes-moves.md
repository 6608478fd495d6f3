# follower-never-concludes-moves

- Found by: a model developer by reading the code, and a model tester on real processes.
- Symptom: At a client that only follows, a thief's backdated notice replaced the owner's move long after it was reported. An unfollowed move and `former_mailbox` caused no event there, and a mailbox that was retired without a notice kept receiving.
- Cause: Only a complete poll ended a backlog, and a follower rarely polls. A notice also had the timestamp of the uncorrected clock, so an unchanged client could backdate it.
- Fix: A follower ends the backlog within 5 s whenever every mailbox's last round is complete and current, and no deferred visit may hide a message. An unfollowed move first waits for one more round of each mailbox. Any answered round completes retirements. The timestamp of a control message is corrected. Cost: a few store reads every 5 s.
- Failed attempt: ending it only after a round left a pushed move replaceable for 105 s.
- Test: in `epoch_order`, `a_backdated_notice_does_not_replace_a_move_that_a_follower_has_concluded`, `a_follower_completes_a_retirement` and `a_slow_clock_does_not_backdate_a_notice`; in the simulator, `a_follower_concludes_a_move_before_its_next_round`.
