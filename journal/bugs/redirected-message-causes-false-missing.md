# redirected-message-causes-false-missing

- Found by: a model developer.
- Symptom: The owner of a new link reported a message to the replaced link as missing.
- Cause: A pending message kept its predecessor when it was redirected.
- Fix: A replacement removes every predecessor that is not pending itself.
- Test: `conversation_logs::the_owner_of_a_new_link_misses_no_message_to_the_replaced_one`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
