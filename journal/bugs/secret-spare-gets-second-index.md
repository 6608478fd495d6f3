# A dishonest middle gave a relay two indexes

- **Found by:** A model's review of [spares](../send-tail.md), before their release.
- **Symptom:** In a test, one relay stored two fragments of an envelope. Such a relay counts only once as a helper of a repair.
- **Cause:** The client took a spare as unused if its put was acknowledged without a notice, and gave it the next hedge. A middle could send that spare its own fragment without a notice, and refuse another put.
- **Fix:** An unused spare stays assigned for 2 s. By then the refused put has been repeated through other middles.
- **Cost:** A send waits until then if a holder, its spare and two further relays have all failed. If its middle is dishonest too, a relay can still get a second index, as it can on a network with too few relays.
- **Test:** `secret_spares_give_no_relay_a_second_index_and_leave_two_relays_for_repairs`.
