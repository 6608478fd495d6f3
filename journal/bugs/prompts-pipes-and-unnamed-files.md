# Prompts, pipes and errors that named no file

A model that wrote none of the code followed the README in tmux on a local network, and repeated the fixed mistakes of users and operators in other forms.

| Observation | Cause | Fix |
| --- | --- | --- |
| `receive 2>&1 \| tee log` in 50 columns showed a sender's `From carol, mailbox default` at the start of a row | The width came from stdout or stderr, and was 80 without either. With only stdout redirected, a file got the rows of a wide terminal | Redirected output gets the lesser of 80 and the controlling terminal's width |
| A recovery code that was pasted with the blank line above it ended the prompt, and the shell ran the 12 words and kept them in its history. A code on two lines was never accepted | The prompt read one line, and an empty one meant "no code", which in a store without one creates a new code | The prompt collects lines until it has 12 words. "No code" is the answer `none` |
| `alice contact add bob "$(bob invite)"` showed `Passphrase:` twice, and Bob's came first | The prompt named no identity | It names the data directory or the backup |
| `bob` followed by U+FFF9, U+FFFC or U+1D159 was accepted beside `bob` | They are blank, but not default ignorable | All format characters and those two symbols count as invisible |
| A daemon with a syntax error in `config.toml` closed its connections and logged nothing | The error was only that of a failed dial | The first failed read of the options is logged |
| SIGHUP killed the daemon and left its socket | Only the follower handled it | Both do |
| A validator printed `consensus storage failed: Permission denied` for a directory of root in `state/consensus/` | The cleanup at the start and the nullify log used bare I/O errors | They add the path |

`proxy set` does not replace the proxy of a daemon that was started with its own `--socks5`. That stays, because the daemon is still behind the proxy that its user named, and the message now says so.

Tests: `prompts`, `a_running_daemon_names_an_invalid_configuration_file_and_stops_on_sighup`, `a_validator_names_the_consensus_file_that_it_cannot_access` and
`removes_invisible_characters_and_surplus_spaces`.
