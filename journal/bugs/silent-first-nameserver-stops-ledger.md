# A slow name server stopped the ledger

- **Found by:** A model tester, at 5404910.
- **Symptom:** With a silent first name server, restarted validators never connected.
- **Cause:** commonware counts each lookup in its dial timeout of 5 s.
- **Fix:** A task per peer resolves the name, gives the dialer an IP address, and resolves again while the peer answers no ping for 6 s.
- **Cost:** One ping a second to each peer with a host name.
- **Test:** `runs_with_host_names_of_which_one_is_malformed` covers the new resolution. No test in CI has a slow name server.

A longer dial timeout was rejected from reading the dialer: it holds a peer's reservation during the lookup, so two slow dialers would refuse each other.
