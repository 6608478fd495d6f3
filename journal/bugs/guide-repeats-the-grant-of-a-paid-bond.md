# After a restart with an old `credits`, the guide paid a relay's bond twice

- **Found by:** A tester (a model), on real processes.
- **Symptom:** A relay was granted its bond after the backup. After `restart-ledger` and the repetition of the lost grant, its operator had both the bond and the units.
- **Cause:** The restart takes the bond of a listed relay from the treasury if its operator lacks it. The guide excepted that grant only for a restart without any `credits`.
- **Fix:** The guide excepts it for every copy that precedes the relay's listing. The ledger cannot do so: nothing that survives says which grant paid for the bond.
- **Test:** None, since only the guide changed. The tester's script repeats the grant, and so still fails.
