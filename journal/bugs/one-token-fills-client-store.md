# One holder with one token could fill the client's store

**Found by** a model tester as a lead, from the code. A test on the scripted network confirmed it.

**Symptom.** A holder that served three indexes each of 400 undecryptable envelopes of one token had all 400 recorded until their expiry. Pushes had no limit.

**Cause.** The limit of two envelopes per token and relay counted only those in memory, and an opened envelope leaves the memory.

**Fix.** A relay that has served several indexes of an opened envelope can serve no more of that token in the same visit. With one index each, fewer than k relays open nothing.

**Test.** `pending_floods::one_holder_with_one_token_cannot_fill_the_store_with_undecryptable_envelopes`.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
