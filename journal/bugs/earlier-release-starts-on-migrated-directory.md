# Nodes of earlier releases started on migrated data directories

- **Found by:** A model tester, for the issuer. The other cases came from starting both releases in each role.
- **Symptom:** A 0.1.0 issuer was healthy with a new, empty `state/accounts`. A 0.2.0 relay and a 0.1.0 validator wrote to `state/`.
  The other three combinations exited. The next start of the new issuer kept `vouchers/accounts`, which lacks any debits of that run.
- **Cause:** The issuer's journal had moved and left nothing at its former path. The relay's and validator's state still had version 1.
- **Fix:** The issuer keeps a header of the current format in `state/accounts`. The slot file and `state/format.toml` are raised to version 2.
- **Cost:** One small write at the first start. A 0.2.0 issuer removes the header before it refuses the journal, so 0.1.0 can start
  directly after that, as it can if `state/` is removed. No upgraded relay connects to it.
- **Tests:** `leaves_a_header_that_the_first_release_refuses_at_its_journal_path`,
  `raises_the_format_version_so_that_earlier_releases_refuse_the_store` and `raises_the_state_format_so_that_earlier_releases_refuse_it`.
