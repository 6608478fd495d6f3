# Delivered messages used up the tokens while the validators were down

- **Found by:** A tester (a model), on real processes, in the change that makes `saved` need a certified time. No release had it.
- **Symptom:** With the issuer down too, a rebooted device sealed its 12 delivered texts again in each epoch. After three epochs it could send nothing.
- **Cause:** A message that awaits the certified time stays queued, and a queued message is sealed again after each rollover.
- **Fix:** Its epoch is recorded. It is sealed again only once the current epoch is certified, or its own is about to expire or turns out to be in the future.
- **Wrong guess:** To wait for its own epoch. The certified time of a running process lags by a constant, so it reaches each epoch a day late.
- **Cost:** Until then it does not follow a recipient that moves or recovers. It is `pending` throughout.
- **Test:** `a_message_that_awaits_the_validators_costs_no_token_a_day`.

A further tester (a model) found that this held a later confirmation or announcement too, because those are merged into one queued control message. Control messages are therefore
still sealed daily, for at most a token per contact. Test: `an_announcement_that_awaits_the_validators_holds_no_later_one`.
