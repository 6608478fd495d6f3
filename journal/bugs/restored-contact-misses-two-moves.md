# restored-contact-misses-two-moves

- Found by: a model developer, in a recorded history.
- Symptom: A sender that was restored to before several moves kept writing to the first mailbox. Once that was retired, its saved messages never arrived.
- Cause: Messages repeat only the proof of the latest move, and acknowledged notices were never repeated.
- Fix: A contact's latest message in a mailbox whose move it had acknowledged causes a delayed notice from that mailbox to the acknowledged one, for one token.
- Test: `conversation_logs::a_contact_that_is_restored_to_before_two_moves_gets_another_notice`.
- A second run of that history showed that the contact stopped at the acknowledged mailbox if it had seen the next move as a stranger's. A stranger's
  repeated proof now stays pending, and moves a named contact that reaches its source: `a_restored_contact_follows_the_moves_that_it_has_seen_as_a_strangers`.
- Limit: if the restored contact first writes after the retired mailbox has stopped receiving, nothing shows that it needs a notice.
- Cost: A token per delayed notice.
