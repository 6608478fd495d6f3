# votes-accept-ids-that-are-no-keys

Found by a model tester, by reading. `grant` with a mistyped account lost the units for good, and `admit-issuer` and `set-mirrors` listed
ids that nobody holds. Nothing checked them.

Version 3 of the rules refuses an account or issuer id outside the group of Ed25519 keys, which catches 15 of 16 mistypes. `set-mirrors`
refuses an id that is not a validator's. Tests: `refuses_a_grant_or_an_issuer_whose_id_is_no_key_from_version_3`,
`a_quorum_sets_and_removes_mirrors`.

Cost: A new version of the ledger's rules.
