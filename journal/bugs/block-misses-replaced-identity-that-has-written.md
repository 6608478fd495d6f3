# block-misses-replaced-identity-that-has-written

- Found by: a model tester, on release 0.4.0.
- Symptom: A replaced identity that had written as a stranger escaped the contact's block.
- Cause: Only the stranger's record was consulted.
- Fix: `is_contact_blocked` also consults the blocked senders for a stranger.
- Cost: None.
- Test: `used_routes::a_block_covers_a_replaced_identity_that_has_written`.
