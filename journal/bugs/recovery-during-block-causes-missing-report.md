# A contact that recovers during a block causes a false report

- **Found by:** The model-based test of conversations, seed 432, the only one of the first 500 with this failure. Not shown on separate processes.
- **Symptom:** Gusta wrote twice to a group, Dave blocked her, she recovered, and he fetched some of her envelopes. After the unblocking, and with
  every envelope available, a poll reported a message of hers as `missing`, without an id. No message that he should have seen was lost.
- **Cause:** A revoked device's envelope continues the stream in its owner's conversation, but a blocked one was recorded in a detached stream. The report needs
  a stream that the conversation already has, and two discarded messages, because one whose id is known is not reported. Two directed tests lacked one of those.
- **Fix:** A blocked envelope of a revoked device is recorded in its owner's conversation too.
- **Cost:** None.
- **Test:** `a_contact_that_recovers_during_a_block_causes_no_missing_report`.
