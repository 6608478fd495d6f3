# `ledger` ignores the proxy of the data directory

- **Found by:** A model tester, on real processes.
- **Symptom:** After `proxy set`, `gullwing --data-dir DIRECTORY ledger status` connected to the validators directly.
- **Cause:** `ledger` opens no identity, and read only its options.
- **Fix:** It applies the data directory's `config.toml`, which every change of the stored options writes. Opening the store was rejected: each operator's script on a
  machine with an identity would need its passphrase.
- **Cost:** The user can delete the line or the file, so an empty file `has-proxy` records that the store has a proxy. Only then does `ledger` need the passphrase.
- **Test:** `a_ledger_command_uses_the_proxy_of_its_data_directory`, `a_ledger_command_uses_the_stored_proxy_without_a_configuration_file`.
