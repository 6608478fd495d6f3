# failed-passphrase-change-takes-effect

- Found by: a model tester.
- Symptom: `passphrase change` exited with 1 after it had taken effect.
- Cause: The purge after the commit failed while another process read, and its error was returned. Deletions had the same mistake.
- Fix: A failed purge is a warning, and is repeated by each poll and at the last close.
- Test: `store::a_committed_change_succeeds_although_a_reader_delays_its_purge`.
- Cost: Data under the old passphrase can remain on the disk until a purge succeeds.
