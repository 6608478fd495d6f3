# Three commands ignored connection options

- **Found by:** A model tester, at f4fde224.
- **Symptom:** `--tcp-only join` sent DNS queries. `validator prepare-recovery` and `complete-recovery` connected around `--socks5`.
- **Cause:** Each built its own sockets.
- **Fix:** `ClientOptions::build_sockets` is the only constructor for a command. The two commands run a node, which cannot use a proxy, so they refuse the options.
- **Cost:** None.
- **Test:** `a_command_that_runs_a_validator_refuses_a_proxy`. The DNS queries need a network namespace, and have no test in the project.
