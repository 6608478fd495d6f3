# link-redemption-blocks-paid-sends

- Found by: a model tester, on real processes.
- Symptom: While the issuer of a link's voucher was silent, a daemon's sends to other contacts took 14 s, although it had their tokens.
- Cause: The fix of [link-voucher-pays-for-other-contact](link-voucher-pays-for-other-contact.md) made them wait for the whole redemption.
  Other redemptions waited too, because all shared one lock.
- Fix: The stock has no lock any more, and each link's voucher has its own for redemptions. Cost: none.
- Tests: `tokens::a_stalled_redemption_of_a_link_voucher_delays_no_message_that_has_tokens`, `a_stalled_redemption_of_a_link_voucher_delays_no_other_redemption`.
