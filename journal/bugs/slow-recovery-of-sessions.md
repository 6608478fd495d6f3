# Sessions recovered slowly

A model found by reading that failed handshakes backed off to 10 minutes, and that urgent datagrams starved deferrable ones. Without a link the
interval is now a minute, and every fifth read prefers the deferrable socket. `repeats_a_failed_handshake_every_minute_unless_a_link_is_open` and
`reads_deferrable_datagrams_while_urgent_ones_keep_arriving` failed without the fixes.

Cost: A handshake per minute to each relay without a link.
