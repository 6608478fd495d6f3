# return-and-later-move-causes-false-conflict

- Found by: a model tester.
- Symptom: Moves from A to B, to A and to C in one backlog were reported as a conflict.
- Cause: A proof waited for the missing move only if it had the higher move count.
- Fix: A difference of two or more in either direction waits for the complete poll, which then orders or reports the moves.
- Test: `conversation_logs::a_return_and_a_later_move_are_no_conflict`.
- Cost: A real conflict of this form is reported only after a complete poll.
