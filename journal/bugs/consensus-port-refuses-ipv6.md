# The consensus port refused IPv6

- **Found by:** A model tester, at 5404910.
- **Symptom:** Two members with IPv6 addresses could not connect to each other, so one further fault stopped the ledger.
- **Cause:** Only the engine bound `0.0.0.0` for one address family.
- **Fix:** It binds `[::]` if that accepts both.
- **Cost:** None. commonware creates the socket, so a host with `net.ipv6.bindv6only=1` still gets one family.
- **Test:** `accepts_both_address_families_on_the_default_listen_host`, which failed without the fix.
