# fork-below-gap-gets-no-confirmation

- Found by: a model tester's check of a recorded history with faults, seed 713.
- Symptom: Seven delivered messages of a restored sender stayed `expired` after every reply.
- Cause: The recipient had them and two that the backup lacked, in one range. The sender's next messages expired unread, so nothing divided that range.
  The sender could verify only a prefix of it, and the newer ranges took all the room for prefixes.
- Fix: The longest prefixes alternate with the nearest ones below each gap. The checksums are unchanged, so no confirmation can become false.
- Cost: In a conversation with a gap, a restored sender that has not written yet is confirmed at once if it lacks up to about 30 messages, instead of 60. Its next
  message corrects that, whereas nothing corrected this bug. A header can take up to 1,024 reads per range that overlaps a gap.
  `a_reply_confirms_a_restored_sender_that_has_forgotten_50_messages_above_a_gap` shows that regression, and is expected to fail.
- Tests: `conversation_logs::a_reply_confirms_a_backup_whose_successors_are_lost` and the seeded
  `a_reply_confirms_exactly_the_delivered_messages_after_restores_and_losses`. Both failed without the fix.
- Open: a fork more than about 30 messages below both its gap and the end of its range. The bound in `restored-sender-lacks-over-60-messages` applies to each reply.
  `a_reply_confirms_a_backup_with_40_forgotten_and_40_lost_successors` is expected to fail.
- Not tried: a new header field by which the sender requests further prefixes. It would find any fork, in one exchange per 60 messages.
