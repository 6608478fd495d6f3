# A restart left an operator without an account

- **Found by:** A model tester, on real processes.
- **Symptom:** `set-relay-limit` failed for an operator that had joined in lost blocks.
- **Cause:** The restart took its bond from the treasury, and so never created its account.
- **Fix:** The restart creates the account of each imported relay.
- **Cost:** None.
- **Test:** `an_operator_that_joined_in_lost_blocks_can_get_a_relay_limit`.
