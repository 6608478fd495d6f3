# A message keeps the options of its command

`--socks5 ADDRESS send` beside a daemon without a proxy left through the daemon's direct connection. So did a pending
message at the next plain `receive`.

| Option | Verdict |
| --- | --- |
| Refuse the option beside a daemon, as `ui` does | It misses every later process. |
| Store the option with the identity | One command would change all others, against the manual. |
| Move all clients to the proxy while such a message is pending | A dead proxy would take the daemon offline. |
| Let the daemon send it through that proxy | It needs a second router, and the daemon's guards would see both addresses. |
| **Hold the message in every process that lacks the option** | Chosen. It costs time, and the `reason` says what to do. |

None of the others was built. Several functions insert into the outbox, so the options are recorded below them, by a
store that wraps the transactions of a client with options of its own. They outlast the save, because an automatic repeat
would otherwise leave directly.

Only messages that are due at once are marked. Marking confirmations would let one `--socks5 receive` hold a conversation's
single control message, and with it every later announcement of the daemon.
