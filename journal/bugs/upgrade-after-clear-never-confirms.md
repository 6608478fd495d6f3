# upgrade-after-clear-never-confirms

- Found by: a model tester.
- Symptom: A restored sender got no confirmation for messages that their recipient had deleted under 0.2.0.
- Cause: The migration cannot know their ids, and an unknown id counted as any id, so a repeat was not recorded.
- Fix: A repeat is recorded with its id. Cost: one token per such message.
- Test: `a_repeat_supplies_the_id_that_a_version_2_log_lacks`.
