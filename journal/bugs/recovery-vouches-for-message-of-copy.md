# recovery-vouches-for-message-of-copy

- Found by: a model tester.
- Symptom: A copy of Bob's data directory writes one message, which Alice fetches. Bob writes two, and runs `recover` on his own device. If Alice opened the announcement before both of his, the copy's message had no `may_be_forged`. If she opened it between them, his first had the flag too.
- Cause: The statement was applied once, to the messages that had arrived. The copy's was then the only one with its number, and a repeated statement is skipped.
- Fix: A message that arrives in the vouched part of a forked stream applies the stored statement again.
- Test: `the_message_of_a_copy_is_flagged_even_if_the_announcement_precedes_the_genuine_messages`, in all six orders.
- Cost: Each such message reads the predecessors of its whole stream. Not measured.
- Second fix: Until one of Bob's two messages had arrived, nothing showed the fork. The statement now has a fingerprint of each of the 64 messages before its last one, so the
  test checks the flags after every arrival. That takes up to 256 bytes of a recovered identity's control messages, and no token.
- Third fix: Beyond those 64, or in an earlier stream, a lone message was still vouched for by its number. The statement now has the number up to which Alice has confirmed
  everything, and a later message needs a fingerprint or its successor. A genuine message of that kind is flagged while its successor is missing, and 15 streams fit in place of 18.
  Test: `the_message_of_a_copy_is_flagged_however_many_genuine_messages_are_missing`.
- Fourth fix: A tester (a model) showed that an unnamed member, which gets no statement, kept the end that a header had named although the stream forked later. The fork now
  withdraws it. Until the fork shows, such a member has only the numbers. Test: `the_message_of_a_copy_is_flagged_for_a_member_that_gets_no_statement`.
