# Refunds of escrow

## Problem

An issuer with a grant of 1,000,000 units that signed nothing had 43% left after 10 epochs. Each key took a reserve of 1/16 of the balance, and unused escrow went to the treasury.
Escrow never returned, because an issuer that gets back what is not *paid* gains by voiding honest receipts.

## Options

The figures are calculated for that grant. The last two options were built, together.

| Option | In escrow while idle | Lost in an idle year | Other effects |
| --- | --- | --- | --- |
| A reserve of 64 tokens that grows with use | 0.6% | 12% | Nearly every client's refill causes a public top-up, and an outage of the validators stops issuance at once. |
| The issuer releases a superseded key's unsigned escrow | 22% | 0 | A new transaction and state, the exact count on the ledger, and a restored issuer releases too much. |
| **Settlement refunds what no passing claim covers**, alone | 70% | 0 | The balance still falls to 43% in 10 epochs. |
| **A reserve by demand, at least 1/256 of the balance**, alone | 7% | 76% | |
| Both | 7% | 0 | |

## The rule

The issuer is charged for the *claimed* leaves, so voiding one returns nothing. A failed claim does not count, or any relay could forfeit an issuer's escrow with a large false one.
If only the leaf counts were charged, the treasury would pay for a sample above its mean, and a coalition that answers only lucky audits would drain it. So the charge is the
larger of the count and the estimate. The coalition tests return what they did before.

A restart after lost blocks has no list of refunds, but the certified summary has each issuer's balance and escrow. The issuer gets what it lacks of their sum, up to the escrow of the ended keys.

## Cost

- A fragment that expires undelivered now costs its sponsor only quota. A dishonest issuer could already sign such tokens without escrow, unnoticed.
- An issuer keeps the escrow of a relay that misses a whole window, so it would gain that relay's pay by disabling it for 48 hours.
- Excess escrow is now free. It raises an issuer's share of a nearly full relay and lowers the epoch's audit rate, within what the validators have granted.
- A new issuer with that grant starts with a reserve of 781 tokens instead of 12,500. Its first busy day has about one public top-up per doubling.

Tests: `refunds_a_key_without_claims_or_with_only_a_failed_one`, `refunds_nothing_for_receipts_that_a_reused_token_has_voided`,
`the_treasury_gains_from_every_sample_however_much_escrow_is_unused`, `reserves_little_while_idle_and_enough_for_the_busiest_epoch`.
