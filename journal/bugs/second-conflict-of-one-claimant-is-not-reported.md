# second-conflict-of-one-claimant-is-not-reported

- Found by: a model tester, on real processes.
- Symptom: If one mailbox claimed to succeed two contacts, only one got a `conflict`.
- Cause: The report was recorded per claimant.
- Fix: It is recorded per contact and claimant. A claimant that 0.2.0 has reported counts as reported for all of its contacts.
- Cost: One record per pair.
- Test: `moves::one_claimant_is_reported_once_for_each_of_two_contacts`.
