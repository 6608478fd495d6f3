# lost-phone-writes-as-readded-contact

- Found by: a model tester.
- Symptom: After `contact remove` and `contact add`, a lost phone could write under the name with the removed conversation's numbers. Conversely, the owner's message with a number that the lost phone had used was a stranger's after a second move.
- Cause: Any absent number counted as outstanding, and no used one.
- Fix: A used or possibly untracked number needs a chain of ids from the move's last message. The first attempts retried that only on an arrival from the same mailbox, and not when a proof narrowed the move; seeds 5 and 72 of the property test showed both. 900 seeds pass.
- Test: `moves::a_lost_phone_cannot_use_the_numbers_of_a_removed_conversation`, `arrival_order`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
