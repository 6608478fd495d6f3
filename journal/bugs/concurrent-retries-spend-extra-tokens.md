# concurrent-retries-spend-extra-tokens

- Found by: a model tester.
- Symptom: A send beside the daemon paid twice, or called a saved message unpayable.
- Cause: Each process took tokens and sealed without looking at the other's result, and overwrote its progress.
- Fix: The seal's transaction reuses a stored seal, progress is merged, and a failure is reported only after the state is read again.
- Test: `outbox::a_send_succeeds_if_another_process_saves_it_with_the_last_token`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
