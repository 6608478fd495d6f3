# Connections that take over 10 s never complete (open)

A model tester found that a SOCKS5 proxy that needs 11 s per connection never works. One constant bounds a dial, an operation's wait and an overdue
probe. There was no time for a fix. `a_send_completes_although_each_connection_takes_eleven_seconds` is expected to fail.

Another lead was not tried: a relay on a secondary address may reply to datagrams from its primary one, so that clients fall back to TCP.
