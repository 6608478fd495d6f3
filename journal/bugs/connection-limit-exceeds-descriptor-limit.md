# connection-limit-exceeds-descriptor-limit

A model tester's lead: a relay did not reduce `connection_limit` (16,000) to its limit on open files. It was later reproduced and fixed as
[connections-exhaust-descriptors](connections-exhaust-descriptors.md).

Cost: The reduced limit also counts UDP sessions, which need no descriptor.
