# connection-limit-exceeds-descriptor-limit

A model tester's lead, neither reproduced nor fixed. A relay does not reduce `connection_limit` (16,000) to its hard limit on open files, so lasting TCP
connections could keep checkpoints and claims from opening files. The packaged unit allows 65,536. Reducing the setting would also limit UDP sessions,
which need no descriptor, so a fix needs a separate count of sockets.
