# known-seed-suppresses-resend

- Found by: a model tester.
- Symptom: An impostor suppressed a message by using its seed.
- Cause: Duplicates were recognized by id alone.
- Fix: Another body is delivered under a derived id. Cost: one record per message.
- Test: `moves::another_text_with_the_same_seed_suppresses_no_message`, which failed without the fix.
