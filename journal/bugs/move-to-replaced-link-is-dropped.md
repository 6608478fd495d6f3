# move-to-replaced-link-is-dropped

- Found by: a model tester.
- Symptom: A move to a link that the user had once replaced was dropped without a report.
- Cause: Every such proof was taken for a repeated one that would undo the user's choice.
- Fix: That holds only if the contact had left the proof's source before.
- Test: `moves::follows_a_move_to_a_link_that_the_user_once_replaced`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
