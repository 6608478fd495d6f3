# published-link-of-stranger-gets-no-pseudonym

- Found by: a model reviewer, and confirmed on the scripted network.
- Symptom: A newsroom that had once written to a person got that person's later tip from the default identity.
- Cause: Only a link without any contact got a pseudonym.
- Fix: Every published link without a named contact gets one. The stranger's conversations then send no announcement, which would coincide with the pseudonym's.
- Test: `pseudonyms::a_published_link_gets_a_pseudonym_although_its_owner_has_written_as_a_stranger`, which failed without the fix.
- Cost: To continue such a stranger's conversation, add its link with `--mailbox`.
