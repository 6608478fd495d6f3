# move-back-causes-false-conflict

- Found by: a model tester.
- Symptom: A move back and a further move in one backlog gave a `conflict`.
- Cause: The second was judged before the first was opened.
- Fix: A proof whose move count leaves room for a move back is reported only after a complete poll.
- Test: `moves::a_move_back_and_on_is_no_conflict_in_any_order`.
- Cost: A real conflict of this form is reported only after a complete poll.
