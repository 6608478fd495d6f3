# Fixed: formats of 0.4.0 had changed without a version

- **Found by:** The fixtures of format 4, and a model tester, before any release had the changes.
- **Symptom:** After an upgrade, a validator with any transfer exited with "malformed ledger snapshot", a waiting file was discarded, and group records were unreadable.
- **Cause:** Changes that were written before 0.4.0 counted as released had altered its snapshot, its rules, a chunk's layout and the group records in place.
- **Fix:** The ledger has [version 5 of the rules](../restart-holdings.md), the wire protocol and the client's records have version 5, and a chunk without a count is accepted. The group records are migrated.
- **Cost:** All nodes and clients must upgrade together.
- **Test:** The tests in `upgrade` with the fixtures `conversations-v4`, `teams-v4` and `used-network-v4`. No fixture has a transfer: only the tester's scripts cover that.
