# Connections that take over 10 s never completed

- Found by: a model tester.
- Symptom: through a SOCKS5 proxy that needs 11 s per connection, `init`, `send` and `receive` always failed.
- Cause: one constant bounded a dial and an operation's wait for it.
- Fix: both follow a stored timeout of twice the measured duration of a connection, up to 60 s. The first two dials of a directory recovery always get 60 s, and supply the measurement if no guard can. Through that proxy the first `send` now takes 21 s, and later ones 11 s.
- Rejected: a longer constant, or one that doubles after each failure. A device that is offline would then keep dead dials to its whole sample, and notice its return late.
- Cost: on a network that drops everything, a poll that starts a recovery waits for it for up to 65 s, within its own timeout. After a move from a slow network, failures are detected later for up to ten connections.
- Limit: an operation whose own timeout is shorter than 5 s plus one connection measures nothing. A relay allows 10 s for the TLS handshake itself.
- Tests: `a_send_completes_although_each_connection_takes_eleven_seconds`, `polls_adapt_to_slow_connections_across_suspensions_and_restarts`.

Another lead was not tried: a relay on a secondary address may reply to datagrams from its primary one, so that clients fall back to TCP.
