# A group change held every later text while the validators were down

- **Found by:** A tester (a model), on real processes, in the change that makes `saved` need a certified time. No release had it.
- **Symptom:** After a reboot during the outage, the administrator ran `group remove` and wrote to the group. The text was never put, and its reason said that the relays had it.
- **Cause:** A copy waits until the group's instructions have left the outbox, and an instruction with n acknowledgements now stays there until its epoch is certified.
- **Fix:** Such an instruction is recorded, and holds nothing.
- **Cost:** If the relays' clocks were ahead and are then corrected, a later copy can overtake it, as in 0.4.0.
- **Test:** `a_group_change_that_awaits_the_validators_holds_no_later_text`.
