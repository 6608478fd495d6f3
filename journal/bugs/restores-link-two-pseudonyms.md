# restores-link-two-pseudonyms

- Found by: a model tester, on release 0.4.0.
- Symptom: Between two restores, the revisions of all identities advanced by the same number.
- Cause: A revision was the time plus a constant.
- Fix: Each identity adds a secret drift, whose slope is random at every scale.
- Cost: Revisions last until 2063, not 2097. Two drifts can grow equally by chance, which is likely only over seconds.
- Test: `revisions::tests::the_drifts_of_two_identities_grow_by_unrelated_amounts`.
