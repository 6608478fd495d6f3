# Fixed: A restart after the upgrade paid a repeated grant of 0.4.0 twice

- **Found by:** A model tester, on real processes. No release had it.
- **Symptom:** 0.4.0 decided a grant after the backup of `state/`. After the upgrade and `restart-ledger`, repeating the grant with its nonce turned 150,000 into 300,000.
- **Cause:** The credits had its units, but only the ids of grants that were decided under version 5 of the rules.
- **Fix:** The upgrade of the rules adds the ids of all earlier decisions. They bar only grants, so other lost decisions can be repeated.
- **Cost:** 32 bytes of credits per earlier decision.
- **Test:** `a_restart_repeats_no_grant_of_earlier_rules_but_their_other_decisions` fails without the fix.
