# Relays keep TCP links although UDP works

The runs of the whole fleet showed over a million sockets between relays. A late hello or probe opened a link, which then stayed for 10 idle minutes. A hello that preceded a peer's start also
counted as a failure after that peer's own handshake, and every peer redialed a silent relay at a constant rate. [The trace](../sockets-between-relays.md) has the counts.

A session that opens or resumes now cancels the dial, and either end's handshake ends the failure. The dialing end closes a link after 8 s without a handshake, or after 30 idle seconds beside a session.
Redials back off in a large network.

**Cost:** a burst that exceeds a session's window after 30 idle seconds waits for a new link. Among 3,000 relays, one that returns without UDP while it is still listed is found after up to
80 s in place of 26, or after up to 9 minutes by a peer that had a session with it, unless it dials that peer first.

Each of the first three tests had over 100 open links among 60 relays without the fix.

Tests: `a_late_handshake_replaces_the_link_that_was_dialed_for_it`, `relays_that_start_one_after_another_keep_no_link`, `no_link_outlasts_the_delay_that_caused_it_by_a_minute`,
`waits_for_a_session_again_after_the_handshake_of_a_peer_that_had_not_responded` and `the_dials_to_a_silent_relay_of_a_large_network_become_rare_although_requests_continue`.
