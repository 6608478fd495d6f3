# follower-never-concludes-moves

- Found by: a model developer, by reading the code.
- Symptom: At a client that only follows, a thief's backdated notice replaced the owner's move long after it was reported. An unfollowed move and `former_mailbox` caused no event there.
- Cause: Only a complete poll ended a backlog, and a follower rarely polls.
- Fix: A follower ends it once every mailbox has a recent complete round and no deferred visit may hide a message. Cost: five counts per round.
- Test: `epoch_order::a_backdated_notice_does_not_replace_a_move_that_a_follower_has_concluded`.
