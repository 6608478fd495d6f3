# An upgrade lifts the block of a replaced link

- **Found by:** A model tester, on real processes.
- **Symptom:** A blocked contact wrote from the link that the user had replaced under 0.3.0, and was shown as a stranger.
- **Cause:** Earlier releases kept only the hash of a former mailbox, from which no identity derives, so the migration left `replaced_senders` empty.
- **Fix:** The first envelope whose route names that mailbox adds its identity to the contact's `replaced_senders`. That also repairs the stores that 0.4.0 has
  migrated. Removing a blocked contact keeps the hashes, and a blocked contact's link that 0.2.0 replaced is migrated too.
- **Cost:** One read per envelope. **Open:** a message is shown if no envelope has named that mailbox yet, because its signed route does not fit, or because
  the sender has moved again. The hash cannot be compared with anything else.
- **Test:** `a_block_covers_the_mailbox_that_a_contact_has_left_under_an_earlier_release`. `a_block_covers_a_full_envelope_from_a_mailbox_of_an_earlier_release` is expected to fail.
