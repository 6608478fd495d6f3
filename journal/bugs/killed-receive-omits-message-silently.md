# A killed `receive` omitted one message silently

- **Found by:** A model's review.
- **Symptom:** The message that was being written at the kill was only in `history`, and nothing said so.
- **Cause:** A write to stdout and the record of it cannot be atomic. Whichever is first, a kill between them repeats or omits the message, and the promise is at most once.
- **Fix:** A marker now also records that its output has finished. The next `receive` names the message of an unfinished one in a warning.
- **Cost:** One `ftruncate` per message. After a power loss, the warning can name messages that were printed.
- **Test:** `the_next_receive_names_the_message_whose_output_was_killed`.
