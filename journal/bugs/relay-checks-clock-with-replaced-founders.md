# A starting relay checked its clock with the replaced founders

- **Found by:** A model tester, on real processes.
- **Symptom:** After the founders were replaced, relays that started with clocks 2 days ahead were healthy for 15 s, and `send` exited with 3.
- **Cause:** The first check ran before the ledger client had adopted the cached directory.
- **Fix:** It adopts that directory first, as an issuer's does.
- **Cost:** None.
- **Test:** `starts_with_the_time_of_the_validators_in_its_cached_directory`.
