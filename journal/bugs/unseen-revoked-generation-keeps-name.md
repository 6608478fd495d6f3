# unseen-revoked-generation-keeps-name

- Found by: a model tester, by reading, and confirmed only on the scripted network.
- Symptom: With more than 4,096 entries in the log, the thief of generation 2 wrote under the name to a contact that knew only generation 1, although both were revoked. It was even reported as a recovery.
- Cause: A client watched only the generation that it knew. Any other was unknown, which the attribution treats as not revoked. A short log is stored whole, and hid that.
- Fix: After a contact's revocation, the client looks up its following generations until one is not revoked, before it opens a real or cover envelope. A lookup at the arrival of a certificate would show the guard that the envelope was real.
- Test: `poll_revocations::a_long_log_gives_no_name_to_a_revoked_generation_that_the_contact_has_never_seen`.
- Cost: One proof of about 1.7 kB per recovery of a contact, and one read of each contact with a revoked device per commit. Not measured.

## The lookup showed the guard a contact

- Symptom: That lookup followed the public entry, so a guard with the link learned that its client was a contact.
- Fix: An owner submits its generations in ascending order, including any that an earlier recovery left uncertified. The successor of an entry that the cursor passes can then only be among the same or later entries, and
  the successor of an unrevoked generation is unrevoked. Neither needs a lookup.
- Rejected: looking up a few generations in advance multiplies the proofs of a restore, and the window still advances after the entry. A random delay leaves the name to the thief meanwhile.
- Tests: `no_recovery_of_a_contact_causes_a_lookup` (8 seeds), `an_announcement_that_precedes_its_revocation_causes_no_lookup` and `the_generations_of_an_identity_are_revoked_in_ascending_order`, which all failed without the fix.
- Cost: `recover` looks up every earlier generation, and needs another directory version for each that is unrevoked.
