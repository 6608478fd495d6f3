# history-clear-loses-later-saved-message

- Found by: a model tester, in the fix that made `history clear` erase partial messages.
- Symptom: A long message that was saved after the recipient cleared the conversation never arrived.
- Cause: The bodies of its first parts were erased, while their envelopes still counted as opened. `contact remove` had the same mistake.
- Fix: The erasure forgets the withheld envelopes, so the next poll opens them again.
- Test: `long_messages::a_message_that_is_saved_after_the_erasure_of_its_first_part_arrives`.
- Cost: The withheld envelopes are fetched again.
