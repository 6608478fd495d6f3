# retirement-trusts-device-clock

- Found by: a model tester.
- Symptom: A waiting message was never fetched.
- Cause: The last epoch came from an uncorrected clock.
- Fix: It is set after network contact. Cost: without a notice, the mailbox receives until the next poll.
- Test: `moves::a_retirement_under_a_slow_clock_keeps_the_waiting_messages`, which failed without the fix.
