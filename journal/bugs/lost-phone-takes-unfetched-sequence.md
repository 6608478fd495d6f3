# lost-phone-takes-unfetched-sequence

- Found by: a model tester.
- Symptom: A lost phone's messages kept the owner's name if they used the numbers of her unfetched ones.
- Cause: Only the second message with a number was checked against the chain of the notice.
- Fix: The complete poll that ends the backlog checks every recent message of a forked conversation against that chain.
- Test: `conversation_logs::a_lost_phone_takes_no_sequence_number_of_an_unfetched_message`.
- Second fix: A line that was printed before that poll ended still had the name. A notice now lists the first 4 bytes of the ids of its unconfirmed predecessors, which decides each name when the message is opened. `a_lost_phone_that_uses_an_unfetched_number_is_announced_as_a_stranger` and `a_notice_decides_the_announced_names_of_a_backlog` show it.
- Open: the list holds about 130 to 260 ids, depending on the acknowledged ranges beside it. An older number is decided by the chain, as before. `a_notice_decides_the_announced_names_of_300_unfetched_messages` is expected to fail. Refusing the name there would announce genuine messages as a stranger's.
- Cost: The list can displace all but 30 acknowledged ranges from a notice. The recipient stores up to 1 kB per moved conversation.
- No notice of bounded length can decide every number: a copy can be from before any message, so each needs its own bits. A notice of several envelopes would raise the bound. It was not built, because it would delay the notices that compete with a thief's, and could leave them without tokens.
