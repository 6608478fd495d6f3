# A contact that recovers during a block causes a false report (open)

- **Found by:** The model-based test of conversations, seed 432, the only one of the first 500 with this failure. Not shown on separate processes.
- **Symptom:** Gusta wrote twice to a group, Dave blocked her, she recovered, and he fetched some of her envelopes. After the unblocking, and with
  every envelope available, a poll reported a message of hers as `missing`, without an id. No message that he should have seen was lost.
- **Cause:** Untraced. A directed test in which the block discarded only her second text did not show it.
- **Test:** `a_contact_that_recovers_during_a_block_causes_no_missing_report` runs that seed, and is expected to fail.
