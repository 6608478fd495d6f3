# Fixed: One silent name server kept restarted relays of a private network unlisted

- **Found by:** A model tester, on real processes. No release had it.
- **Symptom:** 4 of 24 relays stayed listed, and `send` exited with 3.
- **Cause:** The check whether the network is local awaited every sampled relay's lookup within each probe's timeout.
- **Fix:** It ends when further lookups cannot change the result.
- **Cost:** None.
- **Test:** Three new rows of `a_network_is_local_only_with_a_majority_of_private_relays_or_without_a_public_validator`, which fails without the fix.
