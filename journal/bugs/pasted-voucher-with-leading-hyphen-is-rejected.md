# pasted-voucher-with-leading-hyphen-is-rejected

- Found by: a model tester.
- Symptom: A voucher in a list item or a forwarded email gave "unexpected argument".
- Cause: The fix of [pasted-text-with-leading-hyphen-is-rejected](pasted-text-with-leading-hyphen-is-rejected.md) covered only `contact add`.
- Fix: It covers `voucher add`, `issuer revoke`, `init` and `mailbox publish` too.
- Cost: None.
- Test: `bad_input::a_voucher_text_that_starts_with_a_hyphen_is_no_option`.
