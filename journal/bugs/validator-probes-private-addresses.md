# Fixed: a validator of a public network probed private addresses

- **Found by:** A model review.
- **Symptom:** A validator whose own name resolved to a private address, and which could not resolve the others', treated its network as local.
  A relay's operator could then make it dial hosts behind its firewall.
- **Cause:** Failed lookups were left out of the decision. The forwarding probe also dialled the guard's name, so any of its addresses.
- **Fix:** A network is local by its validators only if each name resolves, and only to private addresses. Both probes dial the one address that this rule admits.
- **Cost:** A lookup per forwarding trial. On a local network whose relays have host names, trials are inconclusive while a validator's name does not resolve.
- **Test:** `a_network_is_local_only_with_a_majority_of_private_relays_or_without_a_public_validator`. The forwarding probe's use of the rule has no test of its own.
