# A host name with an underscore stopped every validator

- **Found by:** A model tester, at 5404910.
- **Symptom:** All validators exited on entering the term of the new member.
- **Cause:** The engine parsed addresses more strictly than the ledger, and one peer's address was fatal.
- **Fix:** `validator init`, descriptions and votes refuse such a name. The engine gives a stored one to the system's resolver, and a failure only leaves that peer undialed.
- **Cost:** A new version of the rules.
- **Test:** `runs_with_host_names_of_which_one_is_malformed` and `names_the_invalid_field_of_a_new_validator_and_replays_an_earlier_vote_for_it`. Both failed without the fix.
