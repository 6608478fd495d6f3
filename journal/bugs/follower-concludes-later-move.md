# Open: follower-concludes-later-move

- Found by: a model, by reading the code. It was reproduced on the scripted network only.
- Symptom: A follower gets no push of the owner's notice, and gets the thief's later one before its next round. It keeps the thief's link, and reports the owner as the `conflict`.
- Cause: A follower ends a backlog within 5 s while the last round of each mailbox is current, which lasts up to 105 s.
- Rejected: waiting for the next round. In that time a thief's backdated notice would replace the owner's move, even if no push is lost. That was the failed attempt of [follower-never-concludes-moves](follower-never-concludes-moves.md).
- Untried: waiting for the next round, and dating a pushed notice by its arrival.
- Test: `epoch_order::a_follower_that_gets_no_push_of_the_earlier_move_follows_it`, expected to fail.
- Cost: None: the bug is open.
