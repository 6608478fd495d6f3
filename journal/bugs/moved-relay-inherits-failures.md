# A relay that had moved was unreachable for up to 30 s

- **Found by:** `starts_from_a_mirror_or_a_directory_file_when_every_bootstrap_address_is_gone`, in 4 of 20 parallel runs after the relay's retry budget was introduced.
- **Symptom:** After all relays had restarted on new ports, `init --voucher` failed with "the next hop is unreachable".
- **Cause:** A restarted relay dials its peers at the addresses of its cached directory. Those hellos emptied the budget, and the failures were recorded by node id. The first dial of a new address then counted as a retry.
- **Fix:** A directory version that changes a relay's address ends its silence, backoff and unfinished handshakes.
- **Result:** 40 of 40 parallel runs pass.
- **Not chosen:** Reserving part of the budget for the dials of requests. It might also shorten the fallback from blocked UDP, but it changes the behaviour under congestion, which was not measured again.
