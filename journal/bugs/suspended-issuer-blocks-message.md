# suspended-issuer-blocks-message

- Found by: a model tester.
- Symptom: A message that was sealed with a suspended issuer's token stayed pending, although another voucher could pay.
- Cause: The refusal did not count as one of the token, and the link's voucher was tried only without own tokens.
- Fix: The message is sealed again, and the link's voucher pays while the own issuer refuses.
- Test: `tokens::a_message_is_sealed_again_after_the_suspension_of_its_issuer`, `the_voucher_of_a_link_pays_while_the_own_issuer_refuses`.
- Cost: A second seal and its tokens.
