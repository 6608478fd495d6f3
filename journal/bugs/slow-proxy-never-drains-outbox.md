# A slow proxy never drained the outbox

- Found by: a model tester.
- Symptom: through a proxy that needs 8 s per connection, five `receive` commands exited with 0 and left a pending message unsent.
- Cause: a poll retries the outbox after its fetch or half its timeout, and allowed it only the rest. That was too short for the connection to a send guard.
- Fix: a `Full` or `Immediate` poll allows its sends the whole timeout, confirmations included.
- Cost: with a message that cannot be saved, such a poll takes up to half a timeout longer.
- Limit: a routine poll keeps its fixed timeout, which must therefore cover two connections.
- Test: `an_explicit_poll_sends_the_outbox_although_each_connection_takes_over_half_its_timeout`.
