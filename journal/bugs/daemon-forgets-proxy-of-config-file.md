# A daemon forgot the proxy of `config.toml`

- **Found by:** A model tester, at f4fde224.
- **Symptom:** Its backup lacked the proxy, and it connected directly once the line was removed.
- **Cause:** Only opening the store stored the file's values.
- **Fix:** Every read of the options stores them, and a backup reads them first.
- **Cost:** After an edit, no connection opens until the store can be written.
- **Test:** `a_running_daemon_stores_the_proxy_of_the_configuration_file`.
