# Relays with host names never connected behind a slow resolver

A model tester made each lookup take 8 s. No send was saved, because the lookup counted towards the 5 s of a session's handshake. It now has
30 s of its own. Test: `completes_a_handshake_whose_name_lookup_takes_longer_than_its_timeout`. A first attempt also left the lookup out of the
handshake's duration, which an existing test forbids. TCP links between relays still include the lookup in their timeout.

Cost: A handshake with a host name can take 30 s longer to fail.
