# later-thief-move-wins

- Found by: a model tester.
- Symptom: A thief that moved a contact an epoch after the owner was followed, and got the pending messages.
- Cause: The first proof that was opened won.
- Fix: Until the next complete poll, a proof from an earlier epoch replaces it. Without that limit a thief could redirect a verified contact by a put in the previous epoch's grace period. Within one epoch no order can be proved. So in any conflict the messages from before the key change stay pending until `contact add`.
- Test: `moves::the_earlier_of_two_waiting_moves_is_followed_and_the_outbox_waits_for_the_user`.
- Cost: In a conflict, earlier messages stay pending until `contact add`.
