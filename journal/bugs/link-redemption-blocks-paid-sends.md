# link-redemption-blocks-paid-sends

- Found by: a model tester, on real processes.
- Symptom: While the issuer of a link's voucher was silent, a daemon's sends to other contacts took 14 s, although it had their tokens.
- Cause: The fix of [link-voucher-pays-for-other-contact](link-voucher-pays-for-other-contact.md) made them wait for the whole redemption.
- Fix: They wait only once that voucher's tokens arrive. Cost: none.
- Test: `tokens::a_stalled_redemption_of_a_link_voucher_delays_no_message_that_has_tokens`.
