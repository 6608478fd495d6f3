# issuer-healthy-after-balance-is-spent

Found by a model tester. Line numbers are those of 5404910.

- Promises: L11 and the purpose of O11, whose literal condition holds. Medium severity, plain use.
- Trigger: the sponsor's balance runs out, and the last key keeps escrow for 1 to 3 tokens.
- Expected: a one-token message is paid, or `/health` is 503. Actual: the message stays `pending`, and `/health` is 200.
- Cause: the issuer refuses a batch of 4 as `Overloaded`, and the client repeats it before any smaller request
  (client/src/tokens/redemption.rs, `fetch_quota`). issuer/src/monitor.rs reports only a count of exactly 0.

Fix: `/health` fails once the escrow is below one batch of 4. Up to 3 tokens of escrow stay unused. Test:
`is_unhealthy_while_it_cannot_write_or_has_no_escrow_for_a_batch`.

Cost: Up to 3 tokens of escrow stay unused.
