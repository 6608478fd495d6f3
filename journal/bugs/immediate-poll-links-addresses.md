# A poll without a wait showed one relay two days' addresses

**Found by** a model reviewer, from the code.

**Symptom.** `receive --no-wait`, a rare routine poll and the catch-up after a brief `follow` asked every member of every address at once. After a week's absence on
3,000 scripted relays, the first or third identity already showed one relay two addresses.

**Cause.** An immediate poll skipped the assignment of relays. The other two ran each deferred fetch at once, also one that only had receipts to send.

**Fix.** Every poll assigns relays, by a maximum matching: first k first choices for as many addresses as possible, then all members but k − 1. A fetch that cannot
wait asks its deferred relays only if a message needs them, for its delivery or its deletion. Otherwise it sends the acknowledgements to the other holders.

**Result.** None of 40 such catch-ups on 3,000 relays shows a relay two addresses, in either mode. The matching also delivers more before a full poll's wait.
These are the messages of 20 identities at that moment, and the identities that wait for further ones (`measure_deliveries_before_the_wait`):

| Relays | Days offline | Messages before | After | Waiting before | After |
| --- | --- | --- | --- | --- | --- |
| 24 | 3 | 20 of 60 | 37 | 20 | 20 |
| 24 | 4 | 23 of 80 | 38 | 20 | 20 |
| 24 | 7 | 40 of 140 | 40 | 20 | 20 |
| 60 | 4 | 61 of 80 | 67 | 20 | 20 |
| 60 | 7 | 66 of 140 | 68 | 20 | 20 |
| 150 | 7 | 124 of 140 | 128 | 20 | 20 |
| 300 | 4 | 79 of 80 | 79 | 11 | 5 |
| 900 | 7 | 140 of 140 | 140 | 9 | 6 |

A model had predicted 60% and 84% for a week on 24 and 60 relays. Here each address near its expiry keeps all its relays, and guards and middles take others.

One seed of `linkability` for `absent-explicit` and `mailboxes` has no finding above chance: two addresses were paired in 1.4% and 1.1% of the trials, where chance is 1.1% and 1.0%.
A run of `absent-immediate` on 300 relays was stopped unfinished, so the timing of those tombstones is not measured.

**A mistake on the way.** The first version omitted the deferred relays whenever they hid no message. After an interrupted poll they can be k holders of a delivered one.

**Cost.** An omitted holder gets no receipt: 12 of 1,400 in the immediate polls above, and 9 in the routine ones. It learns of the deletion from its peers' next round, and
the timing of that is a weaker link between the addresses than a request. An address that gives a holder to another waits with its acknowledgements.

**What stays.** A complete listing needs all but k − 1 of an address's members. Three such listings do not fit a phase of 20 relays, so a small network has no fix.

**Tests.** Those of `assignments` and `matching`. `catch_up::an_immediate_poll_shows_each_relay_one_address` is on 60 relays, and is still expected to fail.
