# fallback-dials-keep-link-full

Found in a fleet run, in which one machine's link had a round trip of 20 to 90 s from the start to the end. It had 52,000 outgoing TCP sockets.

- Cause, by calculation: each of its 32,000 devices made the five dials a minute that the retry budget allows. Each late hello fell back to TCP, whose retransmissions are about ten packets.
  That is the 25,000 packets a second at which such a link is full.

Fix: once a dial has timed out, three of four background dials are a single hello, unless the network is known to block datagrams.

Cost: if an outage ends on a network that blocks UDP, a device that polls continually needs up to a minute longer to connect. Sends, explicit polls and followers are not affected.
Test: `routine_polls_rarely_dial_tcp_after_a_timeout_and_still_find_a_network_that_blocks_datagrams`. The fleet was not run again for it.
