# `send --file` ignored a refill, and failed within a daily allowance

- **Found by:** A model tester, after ca49fa44.
- **Symptom:** It failed with "add a voucher" after `issuer refill`, and on every day after the allowance had once been too low.
- **Cause:** The stored quota alone refused the file, and it was only the rest of one day's allowance.
- **Fix:** The issuers are asked before a refusal. A file that another day's allowance covers waits in the outbox.
- **Cost:** A refusal takes a round trip, and up to half of the timeout without a network.
- **Test:** `a_file_is_not_refused_by_a_quota_that_has_since_been_refilled`, `a_file_that_exceeds_the_rest_of_the_allowance_waits_in_the_outbox`.
