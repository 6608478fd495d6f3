# late-guard-moves-sends-to-tcp

Found in the traces of a fleet run: 12 of 868 slow sends dialed both guards over TCP at once, although UDP worked.

- Trigger: a guard is late or paused once, and the app is suspended before it responds.
- Cause: a failure of its session was recorded as soon as its kernel had accepted the fallback dial, or its open session was silent. The next link to it then used TCP, and so did
  the spare's, which must not overtake it.

Fix: the failure is recorded only after a completed TLS handshake. That of a silent session is cleared once another guard's session has a response.

Cost: a guard that blocks UDP, and whose TLS handshake the client abandons, gets a hello again. Test: `a_guard_that_was_late_once_gets_no_tcp_connection_afterwards`.
