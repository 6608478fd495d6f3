# A group message's `saved` event loses its relays

- **Found by:** A model tester, on real processes.
- **Symptom:** After any deletion, the replayed event of a group message had `relays: []`.
- **Cause:** A copy has no entry of its own in the history, so it was logged as a control message, whose relays each deletion erases.
- **Fix:** A copy is logged like the user's other messages, and its event is deleted with that copy.
- **Cost:** The events of control messages still lose their relays, which the manual now says.
- **Test:** `the_save_event_of_a_copy_keeps_its_relays_until_its_own_message_is_deleted`.
