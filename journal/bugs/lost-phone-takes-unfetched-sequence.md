# lost-phone-takes-unfetched-sequence

- Found by: a model tester.
- Symptom: A lost phone's messages kept the owner's name if they used the numbers of her unfetched ones.
- Cause: Only the second message with a number was checked against the chain of the notice.
- Fix: The complete poll that ends the backlog checks every recent message of a forked conversation against that chain.
- Test: `conversation_logs::a_lost_phone_takes_no_sequence_number_of_an_unfetched_message`.
- Open: a line that was printed before that poll ended keeps the name. The history is corrected. `a_lost_phone_that_uses_an_unfetched_number_is_announced_as_a_stranger` is expected to fail.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
