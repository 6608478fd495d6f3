# lost-phone-consumes-only-answer

- Found by: a model tester, on real processes.
- Symptom: The lost phone fetched a moved contact's answer to the new phone's notice. The new phone's messages got no further answer, and the contact kept writing to the lost phone.
- Cause: The [limit on answers](repeated-notices-answer-each-other.md) also applied to content messages.
- Fix: It applies only to notices. An answer is never content, so no loop returns.
- Cost: A token per answer.
- Test: `a_message_to_a_former_mailbox_is_answered_after_the_lost_phone_has_fetched_the_first_answer`. Its first version sent one message, and failed with the fix too: the contact follows only the second. Why the repeated notice does not suffice was not traced.
- Open: Without those messages the contact keeps the old link. `a_notice_reaches_a_contact_whose_answer_the_lost_phone_has_fetched` is expected to fail.
