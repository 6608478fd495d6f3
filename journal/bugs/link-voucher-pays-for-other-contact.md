# link-voucher-pays-for-other-contact

- Found by: a model tester, on real processes.
- Symptom: In a send to a list of tip lines, the voucher of one link paid for messages to the others.
- Cause: Its tokens entered the common stock, from which a concurrent attempt took them.
- Fix: No other message of the client is sealed between the arrival of a link voucher's tokens and the seal of its message. Cost: those messages wait for that seal.
- Open: the lock is not stored. Another process of the identity, or a send after an attempt that failed before its seal, can still spend those tokens. Storing each token with its voucher is untried. `the_voucher_of_a_link_pays_for_no_message_of_another_process` is expected to fail.
- Test: `tokens::the_voucher_of_a_link_pays_for_no_concurrent_message_to_another_contact`.
