# A TCP-only client sent DNS queries

A model tester saw queries for `ipv4only.arpa`. Such a client now assumes the well-known NAT64 prefix, and so cannot use another.
Host names still go to the system resolver. Test: `a_tcp_only_client_assumes_the_well_known_nat64_prefix`.

Cost: A TCP-only client cannot use another NAT64 prefix.
