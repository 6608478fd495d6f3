# An issuer was healthy while no client could obtain tokens

- **Found by:** A model tester, on real processes.
- **Symptom:** `/health` was 200 before a directory listed a new issuer's first key, and with a clock 10 days ahead, by which it refused the current key as expired.
- **Cause:** The check took the newest escrowed key by the host's clock. Clients take the newest listed key by the network's time.
- **Fix:** It selects the key as clients do, with the relays' [check of the clock](../relay-clock.md). Requests are still served by the host's clock.
- **Cost:** One request to each validator every 10 minutes, or every 15 s while the clock is unconfirmed. A jump is noticed within 15 s, if a majority answers.
- **Test:** `is_unhealthy_until_the_directory_lists_its_escrowed_key`, `is_unhealthy_while_the_current_key_has_expired_by_its_own_clock`.
