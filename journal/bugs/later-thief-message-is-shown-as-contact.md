# later-thief-message-is-shown-as-contact

- Found by: a model tester.
- Symptom: What a lost phone wrote an epoch after the move had its owner's name, if one poll fetched both.
- Cause: Attribution was final at the commit, and the newest epoch is usually committed first.
- Fix: Each received message keeps its position for the retention period. A move gives a stranger those that were received after its announcement and do not precede it. Cost: one record per message, and the owner's own unread messages that its backup lacks are now always a stranger's.
- Test: `moves::a_message_that_the_lost_phone_wrote_after_the_move_is_a_strangers_in_every_order`.
