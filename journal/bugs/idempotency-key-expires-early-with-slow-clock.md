# idempotency-key-expires-early-with-slow-clock

- Found by: a model tester.
- Symptom: A repeated `send` with the same key sent its text twice.
- Cause: The key's epoch came from an uncorrected clock.
- Fix: A key lasts for the retention of its last saved message.
- Test: `outbox::an_idempotency_key_lasts_as_long_as_its_message`.
- Cost: Idempotency keys are stored for longer.
