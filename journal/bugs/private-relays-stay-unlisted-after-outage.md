# Fixed: private relays stayed unlisted after an outage

- **Found by:** A model tester, before the [rule for private addresses](validator-probes-private-addresses.md) was released.
- **Symptom:** On a network with 20 private relays of 24 and one public validator, the 20 were never listed again after an outage.
- **Cause:** Only active relays with a literal IP address counted towards the majority that makes a network local, so the outage ended it.
- **Fix:** Every relay of the directory counts, by the addresses to which its name resolves.
- **Cost:** Up to 64 lookups for each probe of a private address.
- **Test:** `a_network_is_local_only_with_a_majority_of_private_relays_or_without_a_public_validator` covers the names. Only the tester's script covers the outage.
