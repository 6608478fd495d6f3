# A low MTU between relays blocked every send

**Found by** a model tester, who lowered the MTU of a running network to 1,420 bytes. Every send stayed `pending`, and all relays were healthy.

**Cause.** The padded handshake checks the MTU once. A session that began before the change lost every long packet for its remaining
hour, while its short probes arrived. A segmented write also lost the short datagram that followed a long one.

**Fix.** A session that loses a long packet sends padded probes. After three are lost, it returns the lost cells to the TCP link and
carries no more. A failed segmented write is repeated datagram by datagram. Acting on `EMSGSIZE` or allowing fragmentation was not
chosen, because neither helps where a router drops packets without ICMP.

**Cost.** One padded probe for each lost or overtaken long packet. Such a path uses TCP. The first version also
[took reordering for a low MTU](reordering-is-classified-as-low-mtu.md).

**Test.** `returns_the_long_frames_and_stops_using_a_session_whose_mtu_has_fallen`, which failed without the fix. Only the tester's script
covers the segmented write, because it needs a network namespace.
