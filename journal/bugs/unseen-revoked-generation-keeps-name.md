# unseen-revoked-generation-keeps-name

- Found by: a model tester, by reading, and confirmed only on the scripted network.
- Symptom: With more than 4,096 entries in the log, the thief of generation 2 wrote under the name to a contact that knew only generation 1, although both were revoked. It was even reported as a recovery.
- Cause: A client watched only the generation that it knew. Any other was unknown, which the attribution treats as not revoked. A short log is stored whole, and hid that.
- Fix: After a contact's revocation, the client looks up its following generations until one is not revoked, before it opens a real or cover envelope. A lookup at the arrival of a certificate would show the guard that the envelope was real.
- Test: `poll_revocations::a_long_log_gives_no_name_to_a_revoked_generation_that_the_contact_has_never_seen`.
- Cost: One proof of about 1.7 kB per recovery of a contact, and one read of each contact with a revoked device per commit. Not measured.
