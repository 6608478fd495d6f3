# Open: a sender whose backup lacks over 130 messages is confirmed late

- Found by: a model developer.
- Symptom: A reply confirms nothing at such a sender. The reply to its next message confirms everything.
- Cause: The sender can verify only a range that ends with a message that it knows. The recipient cannot know where the backup ends, so each possible end needs its own checksum, and about 60 fitted.
- Partial fix: A run of prefixes takes 8 bytes for each instead of 17, so about 130 fit beside a short text. That is the bound below.
- Cost: A header takes up to 140 reads for its prefixes, instead of 63.
- Tests: `conversation_logs::a_reply_confirms_a_restored_sender_that_has_forgotten_70_messages`, which failed without the fix.
  `a_reply_confirms_a_restored_sender_that_has_forgotten_150_messages` is expected to fail.

## No reply of bounded length can fix it

Let the recipient have the messages 1 to N. For each i, its reply must confirm message i to a backup that ends there. It must also be rejected, except with
probability 2^-b, by a backup that shares the messages before i and ends with another one. A copied store cannot detect its rollback, so only the randomness
of each message separates those two. The reply thus determines b bits of message 1, then b bits of message 2, and so on: about N × b bits.
An envelope has about 8,500 bits, which with the checksum's b = 64 covers about 130 messages in any encoding.

| Assessed on paper | Why it was rejected |
| --- | --- |
| Shorter checksums, or none | They would confirm a message of another branch. |
| A branch id that `restore` renews | A copy of the data directory keeps the id, and would get false confirmations. |
| Prefixes at growing distances | They omit the last messages of the backup, which are the unconfirmed ones. |
| Other prefixes in each reply | A sender that lacks only one message would no longer be confirmed by every reply. |
| An automatic query | It costs both parties a token, and still needs a second reply. |
