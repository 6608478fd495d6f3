# Three false reports of reuse cost a sender its tokens (fixed, except on small networks)

- **Found by:** A model review.
- **Symptom:** If three holders refused an unspent token as reused, the sender sealed again and deleted its whole stock.
- **Cause:** A refusal had no evidence, and a restored sender can get the same three. An earlier attempt required four, which only moved the bound.
- **Fix:** A relay adds the other envelope's signed manifest, or the recipient's tombstone for it, which the sender verifies under the same address. Three refusals now count
  only with one such proof, or once the other relays have failed to save the message. Otherwise it takes n. No stored format changes.
- **Cost:** A relay has no proof for a deleted envelope of another address. A restored sender that three or four such relays refuse now saves the message elsewhere and keeps its spent
  tokens. By calculation, two addresses share three holders in 7% of cases with 20 relays per phase, and 0.06% with 100.
- **What stays open:** Where every address has the same relays, at most 14 per phase, that case is the usual one, so three unproved refusals still count. The relays' receipts have
  the manifests, but no index by token. A recipient that colludes with three relays can forge a tombstone.
- **Tests:** `three_relays_that_falsely_report_reuse_cost_no_further_token`, `three_relays_that_prove_a_reuse_cause_a_new_seal`, `a_relay_cannot_forge_a_proof_of_reuse`, and `check_tokens` at a relay.
