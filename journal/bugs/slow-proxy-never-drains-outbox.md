# A slow proxy never drained the outbox

- Found by: a model tester.
- Symptom: through a proxy that needs 8 s per connection, five `receive` commands exited with 0 and left a pending message unsent.
- Cause: a poll retries the outbox after its fetch or half its timeout, and allowed it only the rest. That was too short for the connection to a send guard.
- Fix: a `Full` or `Immediate` poll allows its sends the whole timeout, confirmations included.
- Cost: with a message that cannot be saved, such a poll takes up to half a timeout longer.
- Test: `an_explicit_poll_sends_the_outbox_although_each_connection_takes_over_half_its_timeout`.

## Routine polls

- Cause: a routine poll must return within its timeout, which did not cover two connections in sequence.
- Fix: if no link is open after a sixteenth of the timeout, it dials the guards of its pending messages. Their puts still wait for the fetch, which may bring a move's notice. Unless it has succeeded, no put leaves earlier than it would without those dials.
- Cost: with such connections, a routine poll whose fetch fails or fills the timeout sends nothing. A message that a notice redirects can need the other half's guards, and then waits for the next poll. The first half has seen a connection.
- Tests: `a_routine_poll_sends_the_outbox_although_each_connection_takes_over_half_its_timeout`, `a_routine_poll_with_slow_connections_opens_a_notice_before_it_sends_the_outbox`.

## Connections that outlast the timeout

- Cause: at 25 s per connection, the default `receive` ended before any connection, so no process ever stored that duration.
- Fix: an explicit poll [extends its timeout](../../docs/routing.md#choosing-guards-and-middles) by the measured slowness, and waits for the first measurement. A sweep of all durations then showed that timeouts from before the measurement still counted: they moved a send to the other half, and paced its dials. The measurement now clears them.
- Cost: behind a proxy that hangs, with `--tcp-only` on a silent network, or if all relays accept dials and stay silent, the default `receive` fails after about 65 s instead of 20 s.
- Tests: `polls_with_the_default_timeout_deliver_although_each_connection_takes_25_seconds`, `the_first_explicit_poll_receives_and_sends_with_any_connection_time_below_a_minute`. `a_poll_without_any_connection_waits_for_a_bounded_time` bounds the cost.

## The outbox overtook a notice

- Found by: a model tester. If connections had just begun to take 9 to 12 s, `receive` sent a pending message to a lost phone, although the notice of the move was waiting.
- Cause: the outbox started after half the timeout, even if the fetch had no link yet.
- Fix: an explicit poll counts that half from its first receive link, and repeats its reception before it tries the outbox. The repetition also keeps the first one's deliveries in its report.
- Cost: if no receive guard connects, pending messages are sent only after the reception has failed.
- Test: `the_first_explicit_poll_with_slow_connections_opens_a_notice_before_it_sends_the_outbox`.

That fix caused a regression, which a model tester found: if an outage ended just after the reception had failed, the outbox went to the lost phone. After a reception without
any answer, an explicit poll now only connects to the send guards. If one responds, it receives again and then sends. Otherwise it sends nothing. That costs up to one more reception.
A model review also found that a routine poll's early dials had shortened the wait for a notice, which they no longer do.
Tests: `an_outage_that_ends_during_an_explicit_poll_sends_nothing_to_a_lost_phone`, `a_send_guard_that_was_dialed_in_advance_gets_no_put_before_the_fetch_succeeds`.

## A catch-up

A model tester found that the outbox still overtook the notice after two epochs without a poll. The guess that this reception ended incomplete was wrong, so an attempt to repeat it
failed. [outbox-overtakes-unfetched-notice](outbox-overtakes-unfetched-notice.md) has the cause and the fix.
