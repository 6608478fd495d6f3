# link-voucher-pays-for-other-contact

- Found by: a model tester, on real processes.
- Symptom: In a send to a list of tip lines, the voucher of one link paid for messages to the others.
- Cause: Its tokens entered the common stock, from which a concurrent attempt took them.
- Fix: They are stored with their voucher, and pay only for messages to a link that has it. The removal of its last contact deletes them.
- Cost: The tokens of an abandoned message expire unless another goes to that link. `status` does not count them.
- Tests, in `tokens`: `the_voucher_of_a_link_pays_for_no_concurrent_message_to_another_contact`, `the_voucher_of_a_link_pays_for_no_message_of_another_process`
  and `concurrent_messages_take_exactly_their_tokens_from_one_link_voucher`.
- Failed attempt: a lock on the stock. It was in memory, so another process or a later send still spent those tokens.
