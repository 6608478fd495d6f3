# A 0.2.0 relay was active on an upgraded network

- **Found by:** A model tester.
- **Symptom:** The relay logged that it was active and no error, although it could not replicate with any other relay.
- **Cause:** The replication protocol, the cells and the ledger's rules had changed, but the handshakes still named version 2.
- **Fix:** Both ALPN identifiers and the prologue of datagram sessions name version 3, so both ends report the mismatch.
- **Cost:** Clients of 0.2.0 stop working with that error when their network is upgraded. A 0.2.0 node's own `/health` is beyond this release.
- **Test:** `shares_no_protocol_name_with_an_earlier_release`.
