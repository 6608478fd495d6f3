# An invented envelope was reported as a missing message

- **Found by:** A model tester, from the code.
- **Symptom:** A relay pays one token for a fragment at an address that it stores. When that expires, the recipient reports a `missing` message.
- **Cause:** Nothing in a manifest needed more than the address.
- **Fix:** The last 4 bytes of the seal tag are a hash of the token and the mailbox's keys, which only a holder of the link has. An expired envelope without that mark is not reported. Release 0.4.0 wrote none, so the rule applies from the epoch after a store's first poll with this release.
- **Rejected:** Requiring fragments at two operators. The relay can put its envelope anywhere, and a real message with one remaining fragment would go unreported.
- **Cost:** The part of the tag that identifies the message has 96 bits in place of 128. It is a keyed hash, and each guess costs a token. An envelope that 0.4.0 sealed is fetched a second time, in the full form.
- **What stays:** The envelope is `pending` until it expires. Whoever has the link can still abandon a real seal.
- **Test:** `an_envelope_that_a_relay_has_invented_is_not_reported_as_missing`.
