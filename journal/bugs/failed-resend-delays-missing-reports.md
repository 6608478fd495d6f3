# failed-resend-delays-missing-reports

- Found by: a model tester.
- Symptom: After one failed `resend`, every later gap was reported only at its expiry.
- Cause: The new number of a message that had once been saved was never released.
- Fix: A withdrawal releases any pending number. The migration releases those that are in no outbox record.
- Test: `conversation_logs::a_failed_resend_after_a_key_change_delays_no_missing_report`.
- Cost: A migration of the client's store.
