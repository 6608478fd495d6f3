# init-ignores-network-directory

- Found by: a model tester, on real processes.
- Symptom: On a network without any founding address, `init` got no tokens although a current `network.directory` was beside `network.toml`.
- Cause: Only nodes and `ledger` read that file.
- Fix: `init` verifies it before it creates the identity, and imports it.
- Cost: `init` refuses a damaged file, or that of another network.
- Test: the end of the end-to-end test `starts_from_a_mirror_or_a_directory_file_when_every_bootstrap_address_is_gone`.
