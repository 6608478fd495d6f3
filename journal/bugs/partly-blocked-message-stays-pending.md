# partly-blocked-message-stays-pending

- Found by: a model tester.
- Symptom: A long message was `pending` until its expiry if a block had discarded some of its parts. That also delayed `missing` reports.
- Cause: Every incomplete message counted as pending, although the discarded parts were erased.
- Fix: A message of which a block has discarded a part is not listed.
- Test: `long_messages::a_message_of_which_a_block_has_discarded_a_part_is_not_pending`, which failed without the fix.
- Cost: None known.
