# recovery-without-code-switches-reply-identity

- Found by: a model tester, on release 0.4.0.
- Symptom: Adding the link of a contact that had recovered without a code made the next message leave from another identity.
- Cause: The link was treated as an unrelated one, and selected the claimant's first conversation.
- Fix: `accept_successor` keeps the streams, timers and identity of replies.
- Cost: A conversation that the contact has not told its route waits, as after any recovery.
- Test: `successions::the_link_of_a_contact_that_has_recovered_without_a_code_keeps_the_identity_of_replies`.
