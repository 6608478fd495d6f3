# follower-concludes-later-move

- Found by: a model, by reading the code. It was reproduced on the scripted network only.
- Symptom: A follower got no push of the owner's notice, and got the thief's later one before its next round. It kept the thief's link, and reported the owner as the `conflict`.
- Cause: A follower made a move final within 5 s, although its last rounds could be 105 s old.
- Fix: A move is final once a round of each mailbox has started after its announcement, or after 3 minutes. A pushed proof never replaces it after the first 5 s, because it was saved only then. Events keep their timing.
- Cost: For up to 3 minutes instead of 5 s, a thief's backdated notice replaces the owner's move if a round finds it without a push, as in a published mailbox. The follower cannot tell it from a missed push, and reports a `conflict`. One more store read per envelope.
- Failed attempt: Waiting for the next round without the rule for pushes, in [follower-never-concludes-moves](follower-never-concludes-moves.md).
- Test: in `epoch_order`, `a_follower_that_gets_no_push_of_the_earlier_move_follows_it` and `a_move_becomes_final_although_the_follower_stops_before_its_next_round`; in the simulator, `a_pushed_proof_with_an_earlier_timestamp_replaces_no_move_before_the_next_round`.
- Repeated ordering: a follower now orders a contact's moves again until they are final. Forcing such repeats in `check_returning_moves` changed a sender for 2 of 600 seeds, because the first ordering dropped proofs. It keeps them now, and all 600 pass. `a_repeated_ordering_of_returning_moves_changes_no_sender` forces the repeats through its store. Without the fix, two of its seeds change a sender and one reports a false conflict. No test reached that state with a real follower.
- Second fix: An envelope replaces no move that was announced before the last complete round of its own mailbox, which would have found it. That ends the window for a contact that writes to one published mailbox. Cost: one record per mailbox while a move is replaceable. Test: `a_backdated_notice_without_a_push_replaces_no_move_before_the_next_round`.
- Open: the window in a mailbox without such a round. There the follower has the same inputs as after a missed push of the owner's earlier notice. `a_backdated_notice_replaces_no_move_before_the_next_round_of_its_own_mailbox` is expected to fail. An immediate round of every mailbox was rejected, because its time would link them. The first fix stays because the old bug needed no forgery, and a client that polls has the same window between any two polls.
