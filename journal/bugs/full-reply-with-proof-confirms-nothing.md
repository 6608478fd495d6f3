# full-reply-with-proof-confirms-nothing

- Found by: a model tester, as a lead.
- Symptom: A reply of about 1,024 to 1,067 bytes confirmed nothing while its sender's move was unacknowledged.
- Cause: The proof of the move took the padding that the acknowledgements use.
- Fix: Such a reply is followed by a confirmation. Cost: one token.
- Test: `delivery::a_reply_that_fills_its_envelope_beside_the_proof_of_a_move_is_followed_by_a_confirmation`.
