# loss-after-removal-revokes-confirmations

- Found by: a model developer.
- Symptom: A recipient removed a conversation, the next message was lost, and the week's confirmed messages became `missing`.
- Cause: The recipient recognizes a removed log by its last id, which only the lost message names.
- Fix: While the sender repeats the last message of a gap below which nothing is acknowledged, that gap revokes nothing. The next reply decides. Cost: a recipient that is restored to before the whole conversation needs a second reply in that case.
- Rejected: a record of the removed sender identifies it on a seized phone, and acknowledging every removed log reveals other conversations.
- Test: `conversation_logs::a_loss_after_the_removal_of_a_conversation_revokes_no_earlier_confirmation`, and for the converse `a_restored_recipient_revokes_a_confirmation_below_a_lost_message`.
- Limit: if the lost message is not repeated, the two cases cannot be distinguished, and the messages become `missing`. The recipient's device lacks them in both.
