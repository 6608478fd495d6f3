# fork-below-gap-gets-no-confirmation

- Found by: a model tester's check of a recorded history with faults, seed 713.
- Symptom: Seven delivered messages of a restored sender stayed `expired` after every reply.
- Cause: The recipient had them and two that the backup lacked, in one range. The sender's next messages expired unread, so nothing divided that range.
  The sender could verify only a prefix of it, and the newer ranges took all the room for prefixes.
- Fix: The longest prefixes alternate with the nearest ones below each gap. A sender also names its highest unconfirmed message that a reply left undecided,
  and the next reply has the prefixes from there down. The checksums are unchanged, so no confirmation can become false.
- Cost: A header can take up to 1,024 reads per range that overlaps a gap, and one per message above a requested prefix. A fork more than about 60 messages
  below both its gap and the end of its range takes one further exchange per 30 to 60 messages.
- Tests, in `conversation_logs`: `a_reply_confirms_a_backup_whose_successors_are_lost`, `a_reply_confirms_a_backup_with_40_forgotten_and_40_lost_successors`,
  `requested_prefixes_confirm_a_backup_whose_end_no_other_prefix_reaches` and the seeded `a_reply_confirms_exactly_the_delivered_messages_after_restores_and_losses`.
  Each failed without its part of the fix.
- Failed attempt: alternating prefixes of 17 bytes, which halved the reach of the longest ones. Consecutive prefixes now take 8 bytes each.
  `a_reply_confirms_a_restored_sender_that_has_forgotten_50_messages_above_a_gap` showed that regression.
