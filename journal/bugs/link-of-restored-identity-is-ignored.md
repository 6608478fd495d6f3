# link-of-restored-identity-is-ignored

- Found by: a model tester, on release 0.4.0.
- Symptom: The link of a restored identity did not replace a move that the backup lacked. An earlier fix covered only the named contacts of the default identity.
- Cause: A restore renewed the revisions of conversations, and not of links.
- Fix: `renew_routes` renews both.
- Cost: A restore changes the text of every link.
- Test: `used_routes::the_link_of_a_restored_identity_outranks_the_moves_that_its_backup_lacks`.
