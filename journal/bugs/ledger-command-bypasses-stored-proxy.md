# `ledger` ignores the proxy of the data directory

- **Found by:** A model tester, on real processes.
- **Symptom:** After `proxy set`, `gullwing --data-dir DIRECTORY ledger status` connected to the validators directly.
- **Cause:** `ledger` opens no identity, and read only its options.
- **Fix:** It applies the data directory's `config.toml`, which every change of the stored options writes. Opening the store was rejected: each operator's script on a
  machine with an identity would need its passphrase.
- **Cost:** **Open:** if the user deletes the line or the file, the stored proxy applies to every command but `ledger`.
- **Test:** `a_ledger_command_uses_the_proxy_of_its_data_directory`. `a_ledger_command_uses_the_stored_proxy_without_a_configuration_file` is expected to fail.
