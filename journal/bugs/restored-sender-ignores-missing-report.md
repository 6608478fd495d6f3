# restored-sender-ignores-missing-report

- Found by: a model tester.
- Symptom: With both ends restored, missing messages were not repeated, or only one per reply.
- Cause: The sender skipped the gap below a range that it could not verify. The recipient bounded a gap by the numbers of another branch.
- Fix: The gap of an unverified range counts for unconfirmed messages, and the sender extends it downwards while the recipient has another branch there.
- Test: `conversation_logs::a_restored_sender_repeats_the_gap_below_a_message_that_it_has_forgotten`, `conversation_logs::one_reply_brings_back_all_lost_messages_that_reuse_sequence_numbers`.
- With reused numbers the reproduction also expects three `missing` lines at once. That cannot be proven: the recipient sees the same header whether 1, 2 or 3 messages were lost. The second test replaces that variant, runs all three cases, and requires one reply to bring back all.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
