# The app omitted the user's own changes, and misreported three failures

- **Found by:** Model testers, in Chromium.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| One's own timer or removal left no line | Only received instructions became notices. The app's client now adds outgoing ones in the same transaction. Other programs do not list them, because those of 0.4.0 expect `from` in a notice | "lists the user's own changes of timers and removal of a member…" |
| The second user of an invitation saw a good join | No answer may go to a stranger, so no joiner can know. Each join now leaves a line that says so | "a newcomer joins by a picture of an invitation…" |
| Tips stopped silently | Nothing asked the issuer. The app checks one random tip line at its unlock and every 5 to 15 minutes, because simultaneous checks would link two | "warns the owner of a tip line whose voucher is used up…" |
| "You are offline" stayed beside arriving messages | Only the follower's own round, after its backoff, ended it. Any answered poll or delivery now does | `an_answered_poll_ends_the_outage_that_a_follower_has_reported`, `outages.test.js` |
| An issuer's outage looked like the network's | The app names the sponsor if relays answer | "a message that waits for its issuer says so" |
| `bob` was accepted beside `Bob` | The index now also has each name's skeleton in lower case. One key cannot serve both, because "I" looks like "l" and "i" does not | "refuses a group or a tip line whose name differs from another only in case" |

- **Cost:** The issuer sees that someone asks for a published voucher's quota while its owner's app is unlocked. A script that adds two names that differ only in case now fails.
