# A slow proxy never drained the outbox

- Found by: a model tester.
- Symptom: through a proxy that needs 8 s per connection, five `receive` commands exited with 0 and left a pending message unsent.
- Cause: a poll retries the outbox after its fetch or half its timeout, and allowed it only the rest. That was too short for the connection to a send guard.
- Fix: a `Full` or `Immediate` poll allows its sends the whole timeout, confirmations included.
- Cost: with a message that cannot be saved, such a poll takes up to half a timeout longer.
- Open: a routine poll must return within its timeout, which may not cover two connections (`a_routine_poll_sends_the_outbox_although_each_connection_takes_over_half_its_timeout`). Starting the send earlier would let it overtake a move's notice. Opening only its connection during the fetch was not tried.
- Open: a timeout includes the connection, so at 25 s per connection the default `receive` fails (`polls_with_the_default_timeout_deliver_although_each_connection_takes_25_seconds`). Excluding it was not tried.
- Test: `an_explicit_poll_sends_the_outbox_although_each_connection_takes_over_half_its_timeout`.
