# short-epochs-fail-beside-compilers

- Found by: the test suite, once, beside several builds on the same cores and disk (K37).
- Symptom: In `the_ledger_restarts_from_a_backup_when_every_validator_has_lost_later_blocks`, no validator served a vote within 15 s of a resharing. In `messages_flow_without_validators_and_issuer_and_no_relay_loses_its_claim_window`, the setup took 33 s, and the client then had no valid issuer key. A key lasts 28 s there.
- Cause: The first was [a bug of `reshare`](reshare-returns-before-the-term-runs.md). The second was probably starvation, not proven. Both commands reported their failure truthfully. With six networks on six cores, the three votes after each of 24 resharings took up to 5 s, and none failed.
- Change: `.ci/run` ends its compilations before the tests start. The tests are unchanged.
- Cost: CI no longer overlaps compilation and tests.
