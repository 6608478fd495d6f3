# A wrong digit in a new validator's id stopped every validator

- **Found by:** A model tester, at 5404910.
- **Symptom:** After the deciding `add` vote all validators exited, and again at each start.
- **Cause:** The ledger accepted any 32 bytes as an id, and the dealer's failure to parse it counted as a disk error.
- **Fix:** `ValidatorEntry::validate` checks descriptions, and votes from `Rules::V3` on. A stored round with such a player stalls and lists it, until a quorum removes it. The genesis check is unchanged, so that stored network files open.
- **Cost:** A new version of the rules.
- **Test:** `names_the_invalid_field_of_a_new_validator_and_replays_an_earlier_vote_for_it` and `a_committee_removes_a_stored_candidate_whose_id_is_not_a_key`. Both failed without the fix.
