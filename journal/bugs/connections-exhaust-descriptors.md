# connections-exhaust-descriptors

A model tester's lead from reading the code, confirmed by the test below.

- Trigger: a relay's hard limit on open files is below `connection_limit`, and that many clients stay connected over TCP.
- Actual: the relay has no descriptor left, so it can accept no connection and open no file, as checkpoints and claims must.
- Cause: neither `connection_limit` nor the limit of 2,048 unfinished handshakes depended on the limit on open files.

Fix: `open_relay` gives links at most half of the descriptors and unfinished handshakes at most an eighth.

Cost: below a limit of 32,000 open files, a relay keeps fewer than the default 16,000 connections, including those over UDP. The Debian
service sets 65,536. Test: `opens_files_while_more_clients_connect_than_its_descriptor_limit_allows`.
