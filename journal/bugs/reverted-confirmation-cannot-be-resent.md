# reverted-confirmation-cannot-be-resent

- Found by: a model tester.
- Symptom: `resend` refused an expired message whose confirmation by a lost phone had been reverted.
- Cause: A confirmation after the retention erased the seed at once.
- Fix: The seed is erased when that backlog ends. Cost: it stays on the device that much longer.
- Test: `epoch_order::a_late_confirmation_erases_the_seed_only_after_its_backlog`.
