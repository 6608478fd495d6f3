# Fixed: `ledger` ignores the proxy of `--data-dir`

- **Found by:** A model tester, on real processes.
- **Symptom:** After `proxy set`, `gullwing --data-dir DIRECTORY ledger status` connects to the validators directly.
- **Cause:** `ledger` opens no identity, and `Context::build_host` reads only the options.
- **Fix:** Open. No fix has been tried.
- **Cost:** None.
- **Test:** `a_ledger_command_uses_the_proxy_of_its_data_directory` is expected to fail.
