# A message follows and overtakes its sender's removal (partly open)

- **Found by:** A model developer, with a test.
- **Symptom:** What a member writes after its removal is shown to whoever opens it before the removal. Relays list a mailbox in random order, so that happened within one poll.
- **Fix:** A commit decrypts its envelopes first, and applies the instructions of groups before the others. Nothing is decrypted twice, except an invalid envelope.
- **Open:** The message is still shown if the removal comes in a later commit. A tester (a model) showed on real processes that even one page can take several. For a removal that is not saved yet, the recipient cannot know.
- **Rejected:** Erasing the message afterwards lets an administrator's thief erase read messages with a backdated removal, and so does an honest removal that waited offline. Withholding
  every group message until the end of its poll writes each twice, and counts an unnamed member's backlog against its quota of 4 MiB.
- **Tests:** `a_poll_that_fetches_a_removal_shows_no_later_message_of_that_member`. `a_message_that_follows_and_overtakes_the_removal_of_its_sender_is_not_shown` is expected to fail.
